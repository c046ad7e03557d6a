// Package wire is what phones and servers say to each other. docs/protocol.md says when each message is sent.
//
// A message is one byte for its kind, and then its fields as a CBOR array. The fields have no names on the air, since
// airtime is what a rebuild is shortest of. So their order is the format: to add, remove or move one is a new [Version],
// and peers of different versions refuse each other. A new message needs a kind method and a call of register.
//
// [Decode] checks only a message's shape. Whether it is in turn, and whether it is true, is for the receiver to judge.
package wire
