package event

import "encoding/binary"

// A TokenTag is 31 bits of the hash of an API token, and at least 2.
type TokenTag uint32

// TagOf takes a token's hash.
func TagOf(token Hash) TokenTag { return TokenTag(max(2, binary.BigEndian.Uint32(token[:])>>1)) }

// A Caller is what an outside write records of the request that made it. Either part is zero if it is not known.
type Caller struct {
	// KeyCheck is 48 more bits of the hash of its idempotency key, which tell apart two keys that give one boot.
	KeyCheck uint64
	// Token lets any server hold the write to that token's revocation.
	Token TokenTag
}

// Caller is zero for a phone's event.
func (e *Event) Caller() Caller {
	switch {
	case e.ID.Phone != 0:
		return Caller{}
	case e.After.Counter != 0:
		return UnpackCaller(e.After)
	}
	check, _, _ := cutNumber(e.Fields.Get(TagKeyCheck))
	token, _, _ := cutNumber(e.Fields.Get(TagToken))
	return Caller{KeyCheck: check, Token: TokenTag(token)}
}

// WithCaller returns the fields with a caller set. The zero Caller removes one.
func (f Fields) WithCaller(c Caller) Fields {
	number := func(n uint64) string {
		if n == 0 {
			return ""
		}
		return string(AppendNumbers(nil, n))
	}
	return f.With(TagKeyCheck, number(c.KeyCheck)).With(TagToken, number(uint64(c.Token)))
}

// Pack fits a caller in the room of an id. Releases up to 0.6.0 stored that as an outside write's After, and the
// summaries in a server's file cache still have it.
func (c Caller) Pack() ID { return ID{Boot: c.KeyCheck, Counter: max(1, uint32(c.Token))} }

// UnpackCaller undoes Pack.
func UnpackCaller(packed ID) (c Caller) {
	if packed.Phone == 0 { // or else an import by 0.6.0 has overwritten it
		c.KeyCheck = packed.Boot
		if packed.Counter > 1 {
			c.Token = TokenTag(packed.Counter)
		}
	}
	return c
}
