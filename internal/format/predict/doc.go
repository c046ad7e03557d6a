// Package predict packs short records that go over a link a few at a time, such as posts. It is pure and deterministic.
//
// A batch of five records is too small for a general compressor, which would spend most of it on literal bytes and on
// offsets. Here both ends of the link learn from all that has crossed it, and each byte costs only as much as it surprises them:
//
//  1. The model guesses that a byte repeats the one that followed the same few bytes before. One bit says whether it does.
//  2. If not, there may be a second guess, from another such place.
//  3. Failing that, the byte's eight bits are coded by what has followed the last one or two bytes.
//
// Each bit goes through an arithmetic coder, with a chance that is mixed from three counters. A batch is one bit that says
// whether the model is small, then each record after its length as a uvarint, and then a length of zero.
//
// Nothing that this package makes is stored, and both ends must be of one protocol version. So the code is the format's
// only definition, and any change to what it makes is a change of protocol.
package predict
