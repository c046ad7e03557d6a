package record

import (
	"strings"
	"sync"

	"github.com/tidwall/gjson"
)

// MostIndexed is the most fields that are worth a search one by one.
const MostIndexed = 32

// A fieldIndex is a body's fields, parsed once. Putting a record in words asks for twenty or more, and would
// otherwise go through the body for each.
type fieldIndex struct {
	names  []string
	values []gjson.Result
}

var fieldIndexes = sync.Pool{New: func() any { return &fieldIndex{} }}

// Closely calls read, and meanwhile makes the record's fields quicker to get.
func (r *Record) Closely(read func()) {
	if r.index != nil {
		read()
		return
	}
	x, _ := fieldIndexes.Get().(*fieldIndex)
	if x.fill(r.Body) {
		r.index = x
	}
	read()
	r.index = nil
	clear(x.names)
	clear(x.values)
	fieldIndexes.Put(x)
}

// fill fails for a body that is not an object, or has too many fields.
func (x *fieldIndex) fill(body []byte) bool {
	x.names = x.names[:0]
	x.values = x.values[:0]
	object := gjson.ParseBytes(body)
	object.ForEach(func(name, value gjson.Result) bool {
		x.names = append(x.names, name.Str)
		x.values = append(x.values, value)
		return len(x.names) <= MostIndexed
	})
	return object.IsObject() && len(x.names) <= MostIndexed
}

func (x *fieldIndex) get(path string) gjson.Result {
	first, rest, nested := strings.Cut(path, ".")
	for i, name := range x.names {
		switch {
		case name != first:
		case !nested:
			return x.values[i]
		default:
			if v := x.values[i].Get(rest); v.Exists() {
				return v
			}
		}
	}
	return gjson.Result{}
}
