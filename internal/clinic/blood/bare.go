package blood

import (
	"encoding/json"
	"strconv"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// bareFields are those that say what a unit of blood is and what became of it, and which records stand.
var bareFields = []string{"group", "product", "expires", "target", "into", "records", "alert", "status", "label"}

// Bare gives the body of a unit's record without anyone's words, which may tell of a patient. Such bodies give the unit the
// same contents and fate. A missing body stays missing.
func Bare(e *event.Entry) []byte {
	if e.Body == nil {
		return nil
	}
	r := record.NewRecord(e)
	fields := map[string]json.RawMessage{}
	for _, name := range bareFields {
		if v := r.Get(name); v.Exists() && json.Valid([]byte(v.Raw)) {
			fields[name] = json.RawMessage(v.Raw)
		}
	}
	if at, stated := r.StatedTime(); stated {
		fields["at"] = strconv.AppendInt(nil, at, 10)
	}
	body, _ := json.Marshal(fields) // each is valid
	return body
}
