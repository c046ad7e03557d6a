package record

import (
	"bytes"
	"math"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"lifeboat/internal/model/event"
)

// oddFields finds a body's fields that are named in another case or with other separators, as "Blood Group" and
// "bloodgroup" are for blood_group. Most fields that a fold asks for are absent, so it rules those out without parsing.
type oddFields struct {
	names   nameFilter // zero until the body has been searched
	byPlain map[string]gjson.Result
}

// mayName is false only if the body has no field of a name, in any spelling.
func (r *Record) mayName(name string) bool {
	if r.odd.names == 0 {
		r.odd.names = namesIn(r.Body)
	}
	wanted := filterOf(name)
	return r.odd.names&wanted == wanted
}

func (r *Record) oddField(name string) gjson.Result {
	if !r.mayName(name) {
		return gjson.Result{}
	}
	if r.odd.byPlain == nil {
		r.odd.byPlain = event.BodyFields(r.Body)
	}
	return r.odd.byPlain[event.PlainName(name)]
}

// A nameFilter is a Bloom filter of names. It has every bit of each name that is in it, in any spelling.
type nameFilter uint64

const anyName nameFilter = math.MaxUint64

// filterOf gives the same bits for names with one event.PlainName. A name that is not plain ASCII could be any.
func filterOf[T string | []byte](name T) nameFilter {
	const mixer = 0x9e3779b97f4a7c15
	var hash uint64
	for i := range len(name) {
		switch c := name[i]; {
		case c >= utf8.RuneSelf || c == '\\':
			return anyName
		case c == ':' || c == '"': // namesIn cannot find such a name, so no body may be ruled out
			return 0
		case c != '_' && c != '-' && c != ' ':
			hash = (hash + uint64(c|0x20)) * mixer // that bit is all that tells a capital from its small letter
		}
	}
	return 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

// namesIn takes whatever is quoted before a colon for a name. The result is never zero.
func namesIn(body []byte) nameFilter {
	names := nameFilter(1)
	for {
		before, rest, found := bytes.Cut(body, []byte(":"))
		if !found {
			return names
		}
		if quoted, ok := bytes.CutSuffix(bytes.TrimSpace(before), []byte(`"`)); ok {
			names |= filterOf(quoted[bytes.LastIndexByte(quoted, '"')+1:])
		}
		body = rest
	}
}
