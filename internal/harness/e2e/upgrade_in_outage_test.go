package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// The last release stored a picture inside its record, and this one sends the body afterwards. So each place where one can wait
// is tried: with its author alone, with its holders alone, and with both.
func TestASiteOfTheLastReleaseUpgradesInAnOutageWithPicturesWaiting(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]func(*site, *server) *server{
		"on its old disk":   func(s *site, old *server) *server { return s.serve("first", old.address()) },
		"on a blank server": func(s *site, old *server) *server { return s.blank("second", old.address()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			useRelease(t, "0.8.0")
			site, first, before := team(t, "amal", "bea", "chen", "dara", "eli")
			var taken album
			taken.add(before[0], "safe", "saved before the outage")
			first.kill()
			taken.add(before[0], "copied", "with its holders alone")
			taken.add(before[1], "copied", "with its author and its holders")
			site.destroyPhone(before[0])
			for _, p := range slices.Concat(before[1:2], before[3:]) {
				p.kill()
			}
			taken.add(before[2], "local", "with its author alone")
			before[2].kill()

			otherPrograms.Delete(t)
			var after []*phone
			for _, p := range before[1:] {
				after = append(after, site.runPhone(p.name))
			}
			taken.add(after[1], "copied", "taken after the upgrade, behind one from before it")

			server := next(site, first)
			taken.awaitAt(server, slices.Concat(before, after))
			eventually(t, "every picture is safe", func() bool { return server.statusField("pictures.unsafe").Int() == 0 })
			awaitAll("safe", after...)
			fingerprint := server.status().Fingerprint

			server.destroy()
			server = site.blank("last", first.address())
			taken.awaitAt(server, slices.Concat(before, after))
			if got := server.status().Fingerprint; got != fingerprint {
				t.Errorf("the rebuilt site's fingerprint is %s, and was %s", got, fingerprint)
			}
		})
	}
}

// An album has the names of the pictures that a test has taken.
type album []string

const albumPictureBytes = 40_000

// add has a phone take a picture and write a record behind it, and waits until both are in the state.
func (a *album) add(p *phone, state, name string) {
	p.t.Helper()
	*a = append(*a, name)
	p.input(pictureLine(name, albumPictureBytes))
	p.input(triage("red"))
	eventually(p.t, fmt.Sprintf("the picture %q and the record behind it are %s", name, state), func() bool {
		told := p.told(state)
		return told[p.lines-1].ID != "" && told[p.lines].ID != ""
	})
}

// awaitAt waits until a server has every write of these phones and every picture, and has heard all but the first phone.
func (a album) awaitAt(s *server, phones []*phone) {
	s.t.Helper()
	writes := 0
	for _, p := range phones {
		writes += p.lines
	}
	s.await("caught-up", writes)
	eventually(s.t, "only the destroyed phone is unheard", func() bool { return slices.Equal(s.status().Unheard, []string{phones[0].name}) })
	eventually(s.t, "every picture has come", func() bool {
		pictures := s.statusField("pictures")
		return pictures.Get("held").Int() == int64(len(a)) && pictures.Get("missing").Int() == 0
	})
	export := run(s.t, "export", "--data", s.dir, "--partial")
	hasEachOnce(s.t, export, phones...)
	for _, name := range a {
		if !strings.Contains(export, pictureBody(name, albumPictureBytes)) {
			s.t.Errorf("the export lacks the body of the picture %q", name)
		}
	}
}
