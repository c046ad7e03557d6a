package event_test

import (
	"bytes"
	"errors"
	"strconv"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

func pictureOf(kind string, bytes int) event.Event {
	e := event.Event{ID: event.ID{Phone: 1, Boot: 1, Counter: 1}, Kind: kind, Entities: []event.Entity{{Type: "picture", Key: "k"}}}
	e.Body = []byte(`{"jpeg":"` + strings.Repeat("A", bytes-len(`{"jpeg":""}`)) + `"}`)
	e.Detach()
	return e
}

func TestOnlyALongBodyOfAPicturesKindIsABlob(t *testing.T) {
	for _, c := range []struct {
		kind     string
		bytes    int
		detached bool
	}{
		{"picture", event.LeastPicture, true}, {"X-ray", event.MaxPicture, true}, {"Photo", 100_000, true},
		{"photo", event.LeastPicture - 1, false}, {"order", 100_000, false},
	} {
		if e := pictureOf(c.kind, c.bytes); e.Detached() != c.detached || e.Check() != nil {
			t.Errorf("%+v: detached is %v, and the check gives %v", c, e.Detached(), e.Check())
		}
	}
}

func TestAPictureHashesAlikeWithoutItsBodyAndTakesNoOther(t *testing.T) {
	e := pictureOf("picture", 20_000)
	bare := e.WithoutBlob()
	if !bytes.Equal(e.AppendHashed(nil), bare.Append(nil)) || bare.BodyBytes() != 20_000 {
		t.Error("the bare event is not the same")
	}
	if bare.CheckAhead() != nil || bare.Check() == nil {
		t.Error("a bare event may go ahead, and is not whole")
	}
	e.Body[100] = 'B'
	if e.Check() == nil || e.CheckAhead() == nil {
		t.Error("another body passes")
	}
	dose := bare
	dose.Kind = "drug_dose"
	if dose.CheckAhead() == nil {
		t.Error("a dose passes without its body")
	}
}

func TestATooLargeBodyIsRefusedInWords(t *testing.T) {
	for kind, limit := range map[string]int{"picture": event.MaxPicture, "note": event.MaxBody} {
		e := pictureOf(kind, limit+1)
		err := event.Write{Entities: e.Entities, Kind: kind, Body: e.Body}.Check()
		if !errors.Is(err, event.ErrTooLarge) || !strings.Contains(err.Error(), strconv.Itoa(limit)) {
			t.Errorf("%s: %v", kind, err)
		}
	}
}
