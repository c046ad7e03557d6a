package server_test

import (
	"errors"
	"testing"
	"time"

	"lifeboat/internal/format/restricted"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

func TestANewCarerNeedsAReasonForTheNotesOfARemovedNamesake(t *testing.T) {
	s, phones := withRoles(t, []string{"a", "b", "c", "d"})
	reader, away := phones[0], phones[3]
	list := func(name, pin string) {
		check(t, s.server.ChangeCarers([]roster.Carer{must(roster.NewCarer(name, pin, s.random))}))
		s.run(time.Second)
	}
	note := func(body string) event.Write {
		w := noteBy(body)
		w.Kind = restricted.Kind
		return w
	}
	write := func(p handset, body string) *event.Event {
		e, _ := p.OwnWrite(must(p.Write(s.now, note(body))))
		return &e
	}
	const forMaria = `{"text":"assaulted","for":["Maria"]}`
	list("Bo", "1111")
	list("Maria", "2222")
	earlier := map[string]*event.Event{"for her": write(reader, forMaria), "by her": write(reader, `{"text":"assaulted","by":"Maria"}`)}
	sent := must(s.server.Submit("key", note(forMaria)))
	s.putAway(away)
	check(t, s.server.RemoveCarers([]string{"Maria"}))
	s.run(time.Second)
	earlier["after she left"] = write(reader, forMaria)
	list("maria", "3333")
	earlier["on a phone that had not heard"] = write(away, forMaria)
	own := write(reader, forMaria)
	list("maria", "4444")

	check(t, reader.SignIn(s.now, "Maria", "4444"))
	for which, e := range earlier {
		if _, err := reader.OpenNote(s.now, e, ""); !errors.Is(err, restricted.ErrReasonNeeded) {
			t.Errorf("the newcomer opens the note %s: %v", which, err)
		}
		must(reader.OpenNote(s.now, e, "unconscious"))
	}
	if body, err := reader.OpenNote(s.now, own, ""); string(body) != forMaria {
		t.Errorf("after a new PIN, her own note gives %s, %v", body, err)
	}
	if again := must(s.server.Submit("key", note(forMaria))); again != sent {
		t.Errorf("%s was sent again as %s", sent, again)
	}
}
