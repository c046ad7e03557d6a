package wording

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"lifeboat/internal/format/roster"
)

type site map[string]string

func (s site) settings() Settings { return Settings(s) }

func (s site) replace(t *testing.T, tag string, wanted Messages) {
	t.Helper()
	added, err := s.settings().Replace(tag, wanted)
	if err != nil {
		t.Fatal(err)
	}
	for _, setting := range added {
		name := strings.TrimPrefix(setting.Name, Prefix)
		if s[name] != "" && name != lastOf+tag || len(setting.Value) > roster.MaxSetting {
			t.Fatalf("%s is set twice, or is too long at %d bytes", setting.Name, len(setting.Value))
		}
		s[name] = setting.Value
	}
	if got := s.settings().Languages()[tag]; !maps.Equal(got, wanted) {
		t.Fatalf("%s has %d messages, which are not the %d that were given", tag, len(got), len(wanted))
	}
}

func randomMessages(seed uint64, n int) Messages {
	random := rand.New(rand.NewPCG(seed, 0))
	messages := Messages{}
	for i := range n {
		messages[fmt.Sprint("area.key", i)] = fmt.Sprintf("%x %x", random.Uint64(), random.Uint64())
	}
	return messages
}

func TestACorrectionCostsOnlyItself(t *testing.T) {
	s, swahili := site{}, randomMessages(1, 1200)
	s.replace(t, "sw", swahili)
	s.replace(t, "fr", Messages{"tabs.ward": "Salle"})
	before := s.settings().Size()
	s.replace(t, "sw", swahili)
	swahili["area.key7"] = "Wodi"
	delete(swahili, "area.key8")
	s.replace(t, "sw", swahili)
	if cost := s.settings().Size() - before; cost > 100 {
		t.Errorf("two changes took %d bytes", cost)
	}
	s.replace(t, "sw", nil)
	if left := s.settings().Languages(); len(left) != 1 || left["fr"]["tabs.ward"] != "Salle" {
		t.Errorf("removing one language left %v", left)
	}
}

func TestChangesBeyondTheBudgetAreRefusedWhole(t *testing.T) {
	added, err := site{}.settings().Replace("sw", randomMessages(2, 8000))
	if added != nil || err == nil || !strings.Contains(err.Error(), "131072 left") {
		t.Errorf("got %d settings, and %v", len(added), err)
	}
}

func TestServersThatHaveNotHeardOfEachOthersChangesOverwriteNothing(t *testing.T) {
	day := site{"0": encode("fr", Messages{"a": "Salle"}, []string{"a"})[0]} // as 0.8.0 stored it
	day.replace(t, "sw", Messages{"a": "Wodi"})
	night := maps.Clone(day)
	day.replace(t, "ps", Messages{"a": "Khona"})
	day.replace(t, "sw", Messages{"a": "Wodi", "b": "Kitanda"})
	night.replace(t, "so", Messages{"a": "Qol"})
	night.replace(t, "sw", Messages{"a": "Wodi"})
	night.replace(t, "fr", Messages{"a": "Salle", "b": "Lit"})
	before := day.settings().Revision()
	maps.Copy(day, night) // the later value of each setting stands
	if got := fmt.Sprint(day.settings().Languages()); got != "map[fr:map[a:Salle b:Lit] ps:map[a:Khona] so:map[a:Qol] sw:map[a:Wodi]]" || day.settings().Revision() == before {
		t.Errorf("the site has %s", got)
	}
}
