// Package post is the form in which a write reaches colleagues' screens while there is no server.
//
// A post is one write under its author's signature:
//
//	post = Ed25519 over (the site's key ‖ the write's canonical bytes) ‖ those bytes
//
// A stretch has one signature for many writes, so nobody can pick one chart's writes out of it. A post can be passed on alone.
// It is only ever shown. It is no copy of the write, and no server takes one.
//
// The signed bytes start with `lifeboat 1 post\n`. Phones compare their posts by topic:
//
//	topic  = 30 bits of the SHA-256 of its name, and 2 for its limit
//	digest = [topic, [[last second, count, exclusive or of 32 bits of each post's SHA-256]…]]
//
// A digest's newest mark covers 8 posts, and each older one covers four times as many, up to 64. A batch's writes are packed
// by package predict. Its news is one zstd frame, whose dictionary is the last 32 KiB of news that went the same way.
//
// A [Row] and an [Answer] are signed after `lifeboat 1 row\n` and `lifeboat 1 answer\n`: the site's key, and then their fields
// as a CBOR array, with a signature of zeros.
package post
