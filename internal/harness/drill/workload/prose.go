package workload

import "bytes"

// How often, in a thousand words, someone typing with gloves on departs from the phrase as it is written.
// Without this a grammar's text packs far tighter than people's does.
const (
	clipped  = 130 // "dressing" as "dress"
	squeezed = 80  // "dressing" as "drssng"
	mistyped = 110
	shouted  = 20
	skipped  = 30
)

// prose adds a field of free text.
func (b *body) prose(name, rule string, sentences int) {
	out := append(b.key(name), '"')
	for i := range sentences {
		if i > 0 {
			out = append(out, pick(b.random, []string{". ", ". ", ". ", ", ", "; ", " - "})...)
		}
		b.draft = phrases()[rule].expand(b.draft[:0], b.random)
		if b.random.IntN(6) > 0 {
			b.draft = phrases()["aside"].expand(append(b.draft, ' '), b.random)
		}
		first := len(out)
		out = b.hurry(out, b.draft)
		if b.random.IntN(3) > 0 && isLower(out[first]) {
			out[first] -= 'a' - 'A'
		}
	}
	b.json = append(out, '"') //nolint:gocritic // out is b.json, grown
}

// hurry types a sentence. It leaves numbers, names and short words alone.
func (b *body) hurry(out, sentence []byte) []byte {
	start := len(out)
	for word := range bytes.SplitSeq(sentence, []byte(" ")) {
		if len(word) >= 4 && !bytes.ContainsFunc(word, func(r rune) bool { return r < 'a' || r > 'z' }) {
			if len(out) > start && b.random.IntN(1000) < skipped {
				continue
			}
			word = b.slip(word)
		}
		out = append(append(out, word...), ' ')
	}
	return out[:len(out)-1]
}

// slip may change a word, in place.
func (b *body) slip(word []byte) []byte {
	at := 1 + b.random.IntN(len(word)-2)
	switch x := b.random.IntN(1000); {
	case x < clipped:
		return word[:max(at+1, 3)]
	case x < clipped+squeezed:
		return withoutVowels(word, at)
	case x < clipped+squeezed+mistyped/2:
		word[at], word[at+1] = word[at+1], word[at]
	case x < clipped+squeezed+mistyped:
		word[at] = "abcdefghijklmnopqrstuvwxyz"[b.random.IntN(26)]
	case x < clipped+squeezed+mistyped+shouted:
		return bytes.ToUpper(word)
	}
	return word
}

func withoutVowels(word []byte, from int) []byte {
	out := word[:from]
	for _, c := range word[from:] {
		if bytes.IndexByte([]byte("aeiou"), c) < 0 {
			out = append(out, c)
		}
	}
	return out
}

func isLower(c byte) bool { return 'a' <= c && c <= 'z' }
