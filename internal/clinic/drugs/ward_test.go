package drugs_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

// A ward has one patient, whose chart is read through the whole fold.
type ward struct {
	*clinictest.Story
	t     *testing.T
	table string // the site's drugs
	doubt record.Doubt
}

func newWard(t *testing.T) *ward {
	w := &ward{Story: clinictest.New(), t: t}
	w.write("register", `{"admit":true,"ward":"A"}`)
	return w
}

func (w *ward) write(kind, body string, args ...any) event.ID {
	return w.Write(1, "P", kind, body, args...)
}

func (w *ward) wait(d time.Duration) { w.Now = w.Now.Add(d) }

// in gives the time after a while, in Unix milliseconds.
func (w *ward) in(d time.Duration) int64 { return w.Now.Add(d).UnixMilli() }

func (w *ward) site() clinic.Site { return clinic.Site{Read: w.Read, Drugs: w.table, Doubt: w.doubt} }

func (w *ward) chart() *clinic.Patient {
	w.t.Helper()
	p, err := w.site().Patient("P")
	if err != nil {
		w.t.Fatal(err)
	}
	return p
}

// alerts gives the kinds of the open alerts.
func (w *ward) alerts() string {
	var kinds []string
	for _, alert := range w.chart().Alerts {
		if !alert.Acknowledged {
			kinds = append(kinds, alert.Kind)
		}
	}
	return strings.Join(kinds, " ")
}

func (w *ward) expect(what string, got, want any) {
	w.t.Helper()
	if !reflect.DeepEqual(got, want) {
		w.t.Errorf("%s: got %+v, want %+v", what, got, want)
	}
}

// warns checks that a draft draws a warning with some words or, if those are empty, no warning at all.
func (w *ward) warns(want, kind, body string, args ...any) {
	w.t.Helper()
	if got := strings.Join(english.Each(w.check(kind, body, args...).Texts()), " "); !strings.Contains(got, want) || want == "" && got != "" {
		w.t.Errorf("%s draws %q, want %q", fmt.Sprintf(body, args...), got, want)
	}
}

func (w *ward) check(kind, body string, args ...any) finding.List {
	w.t.Helper()
	draft := event.Write{Entities: []event.Entity{clinictest.Entity("P")}, Kind: kind, Body: fmt.Appendf(nil, body, args...)}
	found, err := w.site().Check(draft, w.Now.UnixMilli())
	if err != nil {
		w.t.Fatal(err)
	}
	return found
}

// finds checks the level and the code of all that a draft draws, as in "danger warning.allergic, note limit.unchecked".
func (w *ward) finds(want, kind, body string, args ...any) {
	w.t.Helper()
	var got []string
	for _, f := range w.check(kind, body, args...) {
		got = append(got, string(f.Level)+" "+f.Code)
	}
	w.expect(fmt.Sprintf(body, args...), strings.Join(got, ", "), want)
}

// answer records a draft as its form would, with one answer to all that it draws.
func (w *ward) answer(answer, kind, body string, args ...any) event.ID {
	w.t.Helper()
	var answers []string
	for _, f := range w.check(kind, body, args...) {
		if f.Level != finding.LevelNote {
			answers = append(answers, fmt.Sprintf(`{"code":%q,"level":%q,"cause":%q,"answer":%q}`, f.Code, f.Level, f.Cause, answer))
		}
	}
	return w.write(kind, `{"by":"Li","answers":[%s],%s`, strings.Join(answers, ","), fmt.Sprintf(body, args...)[1:])
}
