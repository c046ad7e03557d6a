// Package codec packs runs of entries into few bytes. It is pure, deterministic and safe for concurrent use.
//
// Its domain is the entries whose canonical bytes an event.Reader can read. They all come back exactly, and a
// decoder makes no others, whatever it is given.
//
// # The format
//
// The codec packs a run's index and its bodies. Each piece of data stands alone: there is no shared dictionary. This comment
// defines how to decode it. An encoder may make any data that decodes to the right entries.
//
// The first byte is the format. A decoder refuses one that it does not know.
//
//   - 1: stored. It is written for a server's own log; 1 or 2 entries; under 512 bytes of bodies.
//   - 2: zipped, bodies only. It is written for bodies over 64 KiB, and bodies that model badly or are too many for a model.
//   - 3: modelled: index, bodies. It is written for every other index; bodies, until 0.3.0.
//   - 4: modelled with word families, bodies only. It is written for all other bodies.
//   - 5: modelled index with fields. It is written for an index in which any event has a field.
//   - 9: squeezed. It is written for the runs that a phone makes from outlines.
//
// Format 4 is format 3, but for three things in text that are marked below. Format 5 is format 3, with more after each entry.
//
// An index decoder is given the count (at most 65,536) and the first position, which is zero for events with no stamp. A body
// decoder is given the entries without their bodies. The data has no checksum: a seal covers it.
//
// `internal/format/codec/testdata/*.json` are test vectors. Each has `first`, `count`, `index` and `bodies` (base64), and the
// `sha256` of the entries' canonical bytes, end to end. The small ones also have those bytes, as `canonical`. Those named
// `families-*` have bodies in format 4. The tests have a second decoder, `twin_*_test.go`, that follows this comment. They
// hold it against the first in every format.
//
// Below, a uvarint is unsigned LEB128 and `bytes` are a uvarint length and that many bytes. `len(x)` is the number of bits in x
// (0 for 0), `[c]` is 1 if c holds and otherwise 0, and `/` rounds towards zero. Times, numbers and hashes are 64 bits wide
// and wrap.
//
// # Stored and zipped
//
//   - A stored index is each entry's canonical bytes with an empty body; with no stamp, each event's.
//   - Stored bodies are `bytes` for each entry.
//   - Zipped bodies are a uvarint size, then zstd frames (window at most 8 MiB) that expand to that many bytes: stored bodies,
//     without their format byte.
//   - Squeezed data is laid out like zipped bodies, and stands for a stored index or stored bodies of up to 16 MiB. A seal
//     covers the stored form. No part of a page or of a large body may be squeezed.
//
// # The range coder
//
// A stream's state is `low`, at first its first 8 bytes, big-endian, and `width`, at first 2^64 − 1. Zeros follow its end.
//
//	narrow(from, size): low -= from; width = size
//	                    if width < 2^32: low = low << 32 | next 4 bytes; width <<= 32
//	point(total):       unit = width / total; return min(low / unit, total - 1)
//	uniform(total):     v = point(total); narrow(unit * v, unit); return v
//	bits(n):            uniform(2^min(n, 16)) again and again until n bits are read, highest first
//	draw(weights):      p = point(sum of weights); find the item whose weight w covers p, with b before it
//	                    narrow(unit * b, unit * w); return the item
//
// Odds are `lean` and `seen`, both at first 0. Below, `flag(name[i][j])` is a bit under separate odds for each name and
// subscripts.
//
//	flag(o): ones = (width >> 24) * (2^23 + o.lean)
//	         if low < ones: bit = 1; narrow(0, ones)
//	         else:          bit = 0; narrow(ones, width - ones)
//	         goal = 2^23 - 512, negated if bit is 0
//	         o.lean += ((goal - o.lean) * (65536 / (o.seen + 2))) >> 16      the shift rounds down
//	         o.seen = min(o.seen + 1, 255)
//
// Integers. `int(name)` walks down a binary tree of odds, one tree for each name, making fresh nodes as needed.
//
//  1. Read 5 bits: a sign, then a length. If the length is 15, read 6 more bits, which are the length.
//  2. If the length is 0 the magnitude is 0. Otherwise it is a 1 and length − 1 more bits. Read these on down the tree. When a
//     bit other than the last leads to no node, make one (lean 0, seen 3) only if the node just used now has seen 255 or a
//     lean beyond ±3,584,000. Otherwise read the remaining bits with `bits`.
//  3. With the sign set, the value is −1 − magnitude.
//
// Symbols. A vocabulary numbers its symbols from 0 as they appear, and gives each a weight. A tally is a list of up to 64
// cells, each a symbol and a weight, one list for each context. `choose(vocabulary, contexts…)` is:
//
//  1. For each context in turn, at depth 0 and then 1, take the cells whose symbols are not excluded: n of them, weighing w in
//     all. If n > 0, read `flag(trust[depth][any symbol is excluded][min(len(n − 1), 5)][min(len(w / n − 2), 7)])`. On 0,
//     exclude their symbols. On 1, the symbol is the only one if the tally has one cell, or else a `draw` among the n. Add 3
//     to its cell, at index i. If that now outweighs the cell at i / 2, swap them. If the tally now weighs 32,768 or more,
//     each weight x becomes x / 2 + 1. Go to step 3.
//  2. The symbol is new if no symbol is left, or on `flag(novel[any symbol is excluded])`; it gets weight 2. Otherwise it is a
//     `draw` among the symbols that are not excluded, and its weight grows by 3.
//  3. Add a cell of weight 2 for it to the end of each tally that failed to give it. In a full tally it replaces the last.
//
// `trust` and `novel` belong to the vocabulary. What a new symbol stands for is read straight after it.
//
// Contexts are 64-bit hashes, and contexts with one hash share a tally within a stream. With G = 0x9e3779b97f4a7c15:
//
//	with(c, x) = (rotateLeft(c, 29) + x) * G | 1
//	pair(a, b) = (a << 33 | b << 1 | 1) * G
//	hash(text) = with() of each byte in turn, from 0
//	fresh()    = with(0, n) at its nth use in the stream
//
// # Text
//
// Modelled data ends with two streams: the side stream as `bytes`, then the main stream to the end. The side stream has all
// texts, and then the series of numbers. Reads are from the main stream unless they are said not to be.
//
// A text belongs to a class. Class 1 is the phrases; `class()` makes the next one. It is a list of tokens, each a fixed text,
// a form and a width. The form says what follows the fixed text.
//
//   - Form 0: nothing.
//   - Form 1: a phrase.
//   - Form 2: a number v, as v / 10^width with exactly width decimals: `-0.50`. Width: 0–3.
//   - Form 3: the last width digits of v, taken as unsigned. Width: 0–18.
//   - Form 4: v as an integer.
//   - Form 5: the UTC time v units after 1970, in the years 0000–9999. Width: 0–8: the layout.
//   - Form 6: the code `xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx`; x is from `0-9a-f`, y from `89ab`.
//   - Form 7: the code `xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx`.
//   - Form 8–13: a code of width characters from `0-9a-f`, `0-9A-F`, `0-9a-z`, `0-9A-Z`, `0-9a-zA-Z+/`, `0-9a-zA-Z-_`. Width:
//     0–64.
//
// The layouts of form 5 are these:
//
//   - Layout 0: `2031-12-25T23:59:58.000000`, whose unit is the microsecond.
//   - Layout 1: `2031-12-25T23:59:58.000`, whose unit is the millisecond.
//   - Layout 2: `2031-12-25T23:59:58`, whose unit is the second.
//   - Layout 3: `2031-12-25 23:59:58`, whose unit is the second.
//   - Layout 4: `2031-12-25T23:59`, whose unit is the minute.
//   - Layout 5: `2031-12-25 23:59`, whose unit is the minute.
//   - Layout 6: `2031-12-25`, whose unit is the day.
//   - Layout 7: `23:59:58`, whose unit is the second.
//   - Layout 8: `23:59`, whose unit is the minute.
//
// `form(name)` reads `int(name.form)` and, if that form has a width, `int(name.width)`.
//
// # The vocabulary (side stream)
//
// Read the number of classes and then of tokens, both with `int(sizes)`. For each token, with the one before it (at first
// empty, with form and width 0):
//
//  1. On `flag(sameForm)` it has the same form and width; otherwise read `form(tokens)`.
//  2. Its text starts with `int(shared[min(s / 2, 5)])` bytes of the one before, where s is the last such number (at first 0).
//  3. Read letters until letter 256, for at most 255 bytes in all. A letter is `choose(letters, pair(2, h), pair(1, h &
//     255))`, where h is the text's last two bytes so far, big-endian, with zeros before its start. But if the text before has
//     a byte p after the shared ones, the first letter is `choose(letters, pair(0, p))`. A new letter is `uniform(257)`.
//
// Then read a count for each class with `int(counts[0])`, and for each token with `int(counts[1 + [its text is under 6
// bytes]])`. Sort the tokens by count, highest first, keeping their order where counts are equal. Symbol 0 is now the end of a
// text; the classes are 1, 2, …; the tokens follow them.
//
// # The rows (side stream)
//
// Each symbol but 0 has a group of as many rows as its count, and each row has a successor. A class's nth text starts at its
// group's nth row. A row's successor is the text's next token, or its end. Reading all rows in order, the nth time that a
// token is a successor, the text goes on at the nth row of that token's group. (This is a Burrows–Wheeler transform.)
//
// `left[s]` starts as a token's count, 0 for a class, and the classes' total for symbol 0. Groups are read in order of symbol.
// Each starts with no members, and with `repeats`, `returns` and `draws` at 0. For its row i, from 0:
//
//   - Outside is the symbols that are not members, in order, each weighing its `left`.
//   - Inside is the members in order of joining, with their weights, but for the last successor and any with no `left`.
//
// The row's successor is then read in these steps:
//
//  1. If i > 0 and the last successor m has some `left`: it comes again if inside and outside are both weightless, or on
//     `flag(again[repeats & 15][min(len(i) − len(m.count), 7)][min(m.count − 1, 2)][left[m] < 3])`. A bit that is read is
//     shifted into `repeats`.
//  2. Otherwise it is from inside if outside is weightless, and from outside if inside is. If neither is, then with n members
//     it is from inside on `flag(stays[min(len(n) − 1, 7)][min(len(4 × draws / n), 7)][returns & 3])`, and that bit is shifted
//     into `returns`. From inside: `draw` it, add 4 to its weight, and add 1 to `draws`. From outside: `draw` it. It joins
//     with count 0 and weight 3 + 256 × its `left` / the weight of outside before.
//  3. Add 1 to the successor's count, and take 1 from its `left`.
//
// # Variants (side stream, format 4)
//
// People write one word in many ways. So a row of a token with form 0, its head, may be spelt as a variant of the head's text.
// Nothing else about the row changes: its successor, and any series after it, are the head's.
//
// Take each token of form 0 with a count c of 2 or more, in order of symbol. It has variants on `flag(varies[min(len(c − 2),
// 7)][min(the bytes in its text, 7)])`. If so, start with no variants and with `recent` at 0. For each row i of its group,
// from 0, with n variants so far that weigh w in all:
//
//  1. The row is spelt as the head on `flag(isHead[(8 w + 2) / (i + 1)][min(len(i) / 2, 2)][recent & 7])`. The opposite of
//     that bit is shifted into `recent`.
//  2. Otherwise it is a new variant, of weight 1, if n is 0 or on `flag(isNew[min(len(n) − 1, 7)][min(len(4 (w − n) / n),
//     7)])`.
//  3. Otherwise it is a `draw` among the variants, whose weight then grows by 1.
//
// A new variant is a list of edits, which go through the head's text from its start. It has at most 255 bytes.
//
//   - Edit 0 takes a byte; if there is none, the variant ends. It writes that byte. Then `history` is unchanged.
//   - Edit 1 takes a byte. It writes nothing. Then `history` is at least 1 if it was the head's first byte; else 2.
//   - Edit 2 takes nothing: the variant ends.
//   - Edit 3 takes a byte. It writes that byte xor 32. Then `history` is at least 1.
//   - Edit 4 takes two bytes. It writes the second, then the first. Then `history` is 3.
//   - Edit 5 takes a byte. It writes a letter. Then `history` is 3.
//   - Edit 6 takes nothing. It writes a letter. Then `history` is 3.
//
// `history` and the last edit are at first 0. With a bytes taken and r left, an edit is the first k from 0 to 5 for which
// `flag(odds[k])` is 1, or else 6, where `odds` is:
//
//   - `byLetter[the next byte % 32]`, if `history` is 2 and r > 0;
//   - otherwise `byPlace[history][[the last edit is not 0] + [it is 3]][p]`, where p is 7 + a if a < 2 and r > 0, or else
//     min(r, 6).
//
// A letter is `choose(inserted)`, a vocabulary of its own. A new one is `uniform(257)`; its low 8 bits are written.
//
// # Writing a text out
//
// `text(class)` takes the class's next text, and writes each token's fixed text and then what follows it. In format 4, if all
// that it wrote starts with a space, that space is then removed.
//
//   - A phrase is `choose(phrases)`. A new one is `text(1)`. Phrases do not nest.
//   - Numbers and codes belong to a series: one for each pair of a token and the token or class before it. In format 4 codes
//     have one for each pair of a token and the text's class.
//   - A code is `int(series.ages)`: k > 0 repeats the kth latest new code, of any series. After 0 comes a new one, four
//     characters at a time: `uniform` of the product of their alphabets' sizes, as digits with the first character lowest. A
//     fixed character has an alphabet of one.
//   - A number is a guess plus the series' next error.
//
// When a series' first number is needed, the side stream has all of it: n = 1 + `int(lengths)`, a basis `int(bases)`, a centre
// `int(centres)`, and n errors. These are read with a tree of the series' own, or with `int(short)` if n < 8.
//
//   - Basis 0 guesses: centre.
//   - Basis 1 guesses: centre + the entry's time t, in ms, as the form would give it: t × 10^width / 1000 (form 2); 0 (3); t
//     (4); t × 1000 / the unit in µs (5).
//   - Basis 2 guesses: centre + the number before it in this body, of any series (at first 0).
//   - Basis 3 guesses: the series' last number (at first centre).
//   - Basis 4, 5 guesses: (mean + 8) >> 4 for the entry's entity in this series, or centre if it has had none.
//
// An entry's entity is `hash` of its first entity's key, or 0 if it has none; series tell entities apart by that hash with its
// low bit set. After an entity's kth number v, mean (at first 0) grows by (16 v − mean) / d, where d is 1 on basis 4 and
// min(k, 6) on basis 5. In an index, the time and the entity are 0, and the whole index is one body.
//
// # Modelled bodies
//
// After the format byte come a uvarint, the size of the modelled bodies together (at most 16 MiB); `bytes` that hold any bodies
// set apart, stored or zipped, with their own format byte; and the two streams.
//
// Start with `afterStep = fresh()` and `fixed = class()`. For each entry, `flag(apart)` says that its body is the next of
// those set apart. Otherwise the body, of at most 64 KiB, is a shape with values filled in:
//
//  1. The first such body of a kind makes `kind.start = fresh()`.
//  2. The shape is `choose(kind.shapes)`. A new shape is a list of steps, up to one with no field. A step is `choose(steps,
//     c)`, where c is `kind.start` for the first and then `with(afterStep, the step before)`.
//  3. For each step, write its text and then its field's value. A shape has at most one more step than its body has bytes.
//
// A new step has its text, `text(fixed)`, and then `int(references)`: 0 for no field, 1 for a new one, or 1 + k for the kth
// latest field. A new field reads a plan, `int(plans)`; makes `guidance = fresh()`; and reads `form(fields)`. With form 2 or
// higher it has a series, and spelling a value is one number or code of that form. Otherwise it makes a `class()`, and
// spelling is `text` of that.
//
// With plan 0 each value is spelt. Otherwise a value is a `choose` from the field's own vocabulary, and a new one is spelt.
// Plan 1 has no context. The others have `with(guidance, fact)`:
//
//   - Plan 2 has the fact: the entry's entity.
//   - Plan 3 has the fact: the author's phone.
//   - Plan 4 has the fact: the shape's symbol.
//   - Plan 4 + k has the fact: 1 + the symbol last chosen in this body by the field that was kth latest before this one was
//     made, or 0 if none was.
//
// # Modelled index
//
// The two streams follow the format byte. Start with `kindNames = class()`, `typeNames = class()`, `inGroup = fresh()`,
// `latest = int(start)` and, if the entries are stamped, `stamp = latest / 1000 + int(start)`. For each entry:
//
// Author. After the first entry, `flag(sameAuthor[its last answer, at first 0])` says that the author is the last one.
// Otherwise it is `choose(authors)`.
//
//   - A new author has a phone, `bits(32)`; a boot, `bits(48)`; a counter, `int(counters)`; a skew, `int(skews)`; and a group,
//     `int(groups)`, under 256. Its own time starts as `latest`.
//   - Another's counter grows by 1 on `flag(nextCounter)`, or else by `int(jumps)`.
//
// After is there on `flag(hasAfter[counter = 1])`. Its phone is the author's on `flag(ownAfter)`, or else `bits(32)`. Then
// come `bits(48)` and `int(counters)`.
//
// Time. Let r be the answer to `sameAuthor` (0 for the first entry), and b the last base that was read with the same r (at
// first 0). The base is 0 on `flag(usual[r][b])`, else 1 on `flag(other[r][b])`, else 2. These stand for `latest`, the
// author's own time, and `stamp` × 1000 (0 with no stamps); if r is 1 the first two change places. Add `int(gaps[r][base])` to
// get the author's own time t, which also becomes `latest` if r is 0. The entry's time is t plus the author's skew.
//
// Kind is `choose(kinds)`. A new one is `text(kindNames)`, with size 1 and `slots = fresh()`.
//
// Stamp, if stamped. Let ahead = t − `stamp` × 1000. On `flag(ticked[ahead / 125 + 8, kept within 0 to 23])` the stamp
// changes: to max(`stamp` + 1, t / 1000) + `int(ticks[0])` if 0 ≤ ahead < 3,600,000, or else by `int(ticks[1])`. Then
// `flag(kind.essential)`.
//
// Entities. Unless `flag(kind.sameSize)`, the kind's size becomes `int(sizes)`. For each i below the size:
//
//  1. The pool is `choose(pools, with(with(kind.slots, i), group), with(inGroup, group))`, with the author's group. A new
//     pool's type is `choose(types)`. A new type is `text(typeNames)`, and makes `keys = class()`.
//  2. The entity is `choose(pool.entities)`. A new one's key is `text(type.keys)`.
//  3. If stamped, a new one's count is `int(firstCounts)`. Another's grows by 1 on `flag(nextCount)`, or else is
//     `int(countJumps)`.
//
// Seen. Each author has a current Seen, and an older one, at first empty. A new author's current one is the last that anyone
// spelt out. On `flag(sameSeen[the author is not new])` it stands. Otherwise, on `flag(olderSeen)`, the two swap. Otherwise
// the current one becomes the older, and is spelt out: its set `All`, then its set `Essential`, each under odds and trees of
// its own. The entry has the current one.
//
// A set is unchanged on `flag(set.same)`. Otherwise it has `int(set.sizes)` spans. Each is compared with the old span at its
// index or, beyond those, with 0 to 0 in the entry's term. It has that term on `flag(set.sameTerm)`, or else `choose(terms)`,
// where a new one is `bits(64)`. Then come two 32-bit bounds, From − 1 and To. Each has trees `set.edge[the span is the
// last][which bound]`, and starts with `int(edge.ways)`:
//
//   - 0: the old span's.
//   - 1: the one given by way 3, of any set, 1 + `int(edge.ages)` such bounds ago.
//   - 2: (seq / size + `int(edge.pages)`) × size, where size is 2^(the span's term & 15).
//   - 3: seq + `int(edge.distances)`, where seq is the entry's own (0 with no stamp).
//
// # Fields (format 5)
//
// Also start with `edgeAuthors = fresh()`. Each entry's fields follow its Seen. Its thread is `with(0, its kind's symbol)`,
// and then `with()` of each byte of its first entity's key. A thread has a list of mentions, at first empty.
//
// `habit(name)` is its last value (at first 0) on `flag(name.same)`, or else `int(name.other)`. With t at first 0, the next
// tag t is `habit(tags[kind][t])`, and 0 ends the fields. Its value has a way, `habit(ways[kind][t])`, and then
// `int(items[kind][t])` items.
//
//   - 0: an id, written as three uvarints.
//   - 1: a uvarint: the last one with the same t and i % 8 (at first 0), plus `int(steps[t][i % 8])`.
//   - 2: a byte, `bits(8)`.
//   - 3: an id, with two more guesses, which are given last. Only 0.7.0 wrote way 0.
//
// An id goes by p = (kind, t, min(i, 2)). If the thread has mentions, then on `flag(mentioned[p])` it is the one
// `int(ages[p])` before the latest, at most 15. Otherwise its author is the entry's on `flag(own[p])`, or else
// `choose(authors, with(edgeAuthors, the group of the entry's author))`.
//
//   - A new author has only its phone, boot and counter here, and those are the id. Its first entry reads a counter as for a
//     known author, and then is as a new author's from the skew on.
//   - With another, the id's counter is that author's plus `int(edgeSteps[it has had an entry, counting this one])`. The
//     author's own stays as it is.
//
// An id that was not a mention becomes one. So does the entry's own id, after its fields.
//
// In way 3, a value may have a neighbour. An entry's chart is found like its thread, with 0 for the kind's symbol. Among the
// chart's last 128 entries, the neighbour has the highest time that is not after this one's, and is the last of any that tie.
// Until it has been an item, each item is its id on `flag(neighbour[p])`. That does not become a mention.
//
// Also in way 3, if an id's author is not the entry's, and was that of an earlier id that was neither a mention nor a neighbour,
// the counter is the last such id's plus `int(namedSteps[n])`. Here n is the bit length of how many entries ago that was, at most 7.
//
// # Limits
//
// A decoder refuses a value outside its range, and any entry whose canonical bytes could not be read back: a name over 256
// bytes, more than 32 entities, spans or tags out of order. It also refuses an edit that takes more than its head has left,
// and a symbol that is not yet in its vocabulary, which a tally can hold if the contexts of two vocabularies have one hash.
//
// A few bytes can describe a great deal, so Lifeboat's decoder also counts what each stream makes it remember, in units of up
// to about 32 bytes (the calls of `spend` in the source). It refuses a stream that needs more than 16,384 units plus 64 for
// each of its bytes, or 4,194,304 in all. Ordinary data needs a small part of that. An encoder pads a stream with zeros to
// stay within the first limit, and uses another format beyond the second.
package codec
