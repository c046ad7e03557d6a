// Package share turns a closed page into erasure-coded shares, of which any few bring it back and one tells nothing.
//
// A page is coded as two blocks: its index with its essential bodies, and its other bodies. A block is first wrapped
// so that it can be read only whole (wrap.go), and then cut into K pieces. A symbol is a sum of those pieces over
// GF(256), with coefficients that follow from a phone's number and the symbol's own (code.go). So any server can make
// any phone's symbols, with no record of them, and any Enough symbols of a block return it, whichever phones had them.
//
// A share is one phone's first symbols of one block. It shrinks by dropping symbols from its end, which takes no
// arithmetic, and the server's signature on it survives that (proof.go).
//
// Its invariants:
//  1. Nothing here proves history. A decoded run is checked against its seal like any other, so a share's own proof is
//     needed only to find which phone was wrong, and need not cross the air until then.
//  2. A block is named by its seal. A page that is sealed again has other bytes, and the two seals' symbols never mix.
//  3. The key that hides a block can be had only from all of it. So there is no key to lose with the kit, and too few
//     symbols tell nothing.
//
// # The bytes of a share
//
// A block is the CBOR of a page's run with only its index and essential parts (layer 0), or only its rest (layer 1), or of a
// large body's whole run (layer 2).
//
//	width   = ⌈(4 + length of the block + 32) / 256⌉
//	plain   = length(4) ‖ block ‖ zeros, to 256·width − 32 bytes
//	key     = SHA-256("lifeboat 1 share key\n" ‖ plain)
//	hidden  = AES-256-CTR(key, plain), with a counter from zero
//	wrapped = hidden ‖ (key XOR SHA-256("lifeboat 1 share mask\n" ‖ hidden))
//
// That is cut into 256 pieces. A phone's symbol n is their sum in GF(256), modulo x⁸ + x⁴ + x³ + x² + 1, with these
// coefficients:
//
//	SHA-256("lifeboat 1 share coefficients\n" ‖ phone(4) ‖ n(2) ‖ i(1)), for i from 0 to 7, end to end
//
//	share    = [[span, seal, layer], width, symbols from 0, proof or null]
//	proof    = [the signing term, the chain of the symbols that were dropped, signature, checksums]
//	chain(n) = SHA-256('Y' ‖ symbol n ‖ chain(n+1)), and zero after the last symbol that was signed
//
// The signature is over `lifeboat 1 share\n` and `[[span, seal, layer], phone, width, chain(0)]`, so it survives dropping
// symbols from the end. Each symbol's checksum is the low two bytes of CRC-32C(phone(4) ‖ n(2) ‖ symbol). They are not signed,
// and a proof of 0.6.0 or earlier ends before them.
//
// # A block that will not decode
//
// The server asks its phones again, and counts only the shares whose proofs hold. If those are too few, it adds the other
// shares' symbols that match their checksums. A share that 0.6.0 or earlier made has no checksums, so its right symbols are
// searched for in these ways, in order:
//
//  1. The first symbols of such shares are tried in up to 64 combinations, which finds any right ones among six shares.
//  2. The right symbols are told by the linear relations between them. That takes one more symbol than decodes, and fewer
//     wrong ones than a symbol has bytes. Symbols that are wrong in the same byte are sifted out by up to 200 random draws,
//     which may miss four or more of them. In a small block, up to 400 ways of cutting the shares short are tried, which finds
//     the right starts of any three shares in 5 KB.
//  3. Each byte of the symbols is solved by itself, from up to 200 random starts. That usually succeeds if the wrong symbols
//     are wrong in few bytes.
package share
