package clinic

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

func TestFieldsReadTheSameCloselyOrNot(t *testing.T) {
	for _, body := range []string{
		``, `{}`, ` { "a" : 1.50 , "b":"x\ny", "a":2 }`, `{"\u0061":[1,"two"],"B":null}`, `{"c":5,"c":{"d":[{"text":"deep"}]},"b":{"text":"t"}}`,
		`{"text":"\"a\":3"}`, `{` + strings.Repeat(`"x":0,`, 2*record.MostIndexed) + `"a":true}`,
	} {
		read := func(r *record.Record) string {
			return fmt.Sprintf("%q", []string{r.Field("a"), r.Field("b"), r.Field("c.d.0"), r.Field("c.e", "text")})
		}
		r := record.NewRecord(&event.Entry{Event: event.Event{Body: []byte(body)}})
		want := read(r)
		r.Closely(func() {
			if got := read(r); got != want {
				t.Errorf("%s: got %s, want %s", body, got, want)
			}
		})
	}
}
