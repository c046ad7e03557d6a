package event

import "encoding/binary"

// A TokenTag is 31 bits of the hash of an API token. An outside write has its token's for the counter of its After, so
// that any server can hold it to that token's revocation. A write that no token made has 1 there, or no After.
type TokenTag uint32

// TagOf takes a token's hash.
func TagOf(token Hash) TokenTag { return TokenTag(max(2, binary.BigEndian.Uint32(token[:])>>1)) }

// TagIn takes an event's id and its After.
func TagIn(id, after ID) (_ TokenTag, ok bool) {
	return TokenTag(after.Counter), id.Phone == 0 && after.Phone == 0 && after.Counter > 1
}
