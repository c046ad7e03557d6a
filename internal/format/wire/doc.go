// Package wire is what phones and servers say to each other. docs/internals/protocol.md says when each message is sent.
//
// A message is one byte for its kind, and then its fields as a CBOR array. The fields have no names on the air, since
// airtime is what a rebuild is shortest of. So their order is the format: to add, remove or move one is a new [Version],
// and peers of different versions refuse each other. A new message needs a kind method and a call of register.
//
// [Decode] checks only a message's shape. Whether it is in turn, and whether it is true, is for the receiver to judge.
//
// A long Proof, Roster, Welcome, Report or Plan has a zero byte and then its array deflated. Between phones, a short message may have
// a byte of 1 and then its array as a [Packer] packs it. A roster vector is a set of
// spans, which are records 1 to n of each term. Holdings are five sets of spans: the index, the essential bodies, all bodies,
// slices, and those of them that are in pages. Parts use the bits that package run gives, with 32 for a slice and 64 for a
// page. A seal is named by the first 8 bytes of its signature.
//
// # The handshake's signatures
//
// The transcript is `[hello, server key, server nonce, term, binding]`. The binding is the TLS exporter, if the client said
// that it is bound. The server signs `lifeboat 1 server proof\n` and the transcript. The client signs
// `lifeboat 1 client proof\n` and `[transcript, the proof with a signature of zeros]`. Between phones, each end signs
// `lifeboat 1 peer proof\n` and `[site, whether the signer dialled, its hello, the other's, TLS exporter]`.
//
// # A long message from a client
//
//  1. The server sends `Ask`, `AskSymbols`, `AskOutbox` or `AskExcluded`, with a first read: a transfer's number, an offset
//     and a length.
//  2. The client makes its answer, which is one message. It sends the bytes that were read, with the answer's size and sum:
//     the first 16 bytes of its SHA-256.
//  3. Each `Read` gets more of it. A client answers reads in order. One of 2,920 bytes or more comes as two `Chunk`s, of which
//     the first has 256 bytes.
//  4. The server checks the sum when it has every byte, and then the seals.
//
// A client keeps its last four answers about history. It drops one when it has sent its end, or 5 s after the last read, and
// answers a later read with a size of 0. It keeps a batch of its outbox until it has sent the end. A batch that is asked for
// again takes no newer writes, so that it has the same sum.
//
// The server knows an answer by its sum and size, whoever sends it. So a cut upload goes on where it stopped, and holders of
// the same page can each send part of it. It keeps the latest 64 unfinished answers, for five minutes. A batch that took
// several connections counts as one, less its last byte, in case its receipt is lost. If an answer from several senders fails
// its sum, each is asked alone from then on.
//
// # A long message from a server
//
// A message of over 12 KiB, or 256 bytes in a sync or a backlog's copies, goes in `Chunk`s, in order. The client answers each
// chunk or pair with `Got`, and acts on the message once it is complete. Only the last bytes wait for the server's disk.
//
// A client keeps the start of up to eight downloads that were cut. After its first `Welcome` it names each in `Begun`: the
// message's size, how many bytes it has, and their sum. For five minutes the server may send a message that starts with those
// bytes from there on, with that sum in its first chunk. A sync that was cut breaks its tail where it did before, whatever has
// been written since. Copies that were cut are offered again unchanged, and first to the phones that have got furthest. A
// client that has named a start gets each section of a sync's tail in a message of its own, since the last section grows with
// each write.
//
// # Silence
//
// A client pings a silent server, or one whose receipt is overdue, and gives up if that goes unanswered.
//
// A server that loses power closes no connection. So while a ping is overdue, the client opens a second one to the same
// address, and sends `Hello`. If the `Challenge` has another term, it drops both and connects afresh. If it has the same term,
// the client does that once the first connection is overdue again.
package wire
