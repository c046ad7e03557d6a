package rescue

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/run/runtest"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/rescue/bundle"
	"lifeboat/internal/service/verify"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/diskstore"
)

func TestAnExportThatIsCutAtAnyByteIsNotTakenForWhole(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal")
	page := site.Stamp(site.Write(0, "a"), site.Write(0, "b"))
	_, export, _ := merge(t, phoneOf(site, 0, []event.Event{site.Write(0, "c"), site.Write(0, "d")}, page))
	for size := 1; size <= len(export); size++ {
		survey, usable, err := SurveyOfFile(strings.NewReader(export[:size]))
		switch lines := strings.Count(export[:min(size+1, len(export))], "\n"); {
		case lines == 0 && err != nil:
		case err != nil || survey.Events != lines || (survey.End == EndWhole) != (lines == 4) || survey.End == EndUnmarked:
			t.Fatalf("%d bytes have %d lines, and give %d events, the end %d and %v", size, lines, survey.Events, survey.End, err)
		default:
			again, err := SurveyOf(io.LimitReader(strings.NewReader(export), usable))
			if err != nil || again.Events != lines {
				t.Fatalf("of %d bytes, the %d that are usable give %d events and %v", size, usable, again.Events, err)
			}
		}
	}
	lines := slices.Collect(strings.Lines(export))
	unmarked := strings.NewReplacer(`,"begins_export":true`, "", `,"ends_export":4`, "").Replace(export)
	for name, file := range map[string]struct {
		text string
		want End
	}{
		"two exports":           {export + export, EndWhole},
		"a cut one and a whole": {lines[0] + export, EndCut},
		"without its start":     {strings.Join(lines[1:], ""), EndCut},
		"without a middle line": {lines[0] + lines[1] + lines[3], EndCut},
		"of 0.8.0":              {unmarked, EndUnmarked},
	} {
		if survey, err := SurveyOf(strings.NewReader(file.text)); err != nil || survey.End != file.want {
			t.Errorf("%s: the end is %d, with %v", name, survey.End, err)
		}
	}
}

// enrolIn makes a phone's folder with some unsent writes, in several files.
func enrolIn(t *testing.T, dir string, site trust.Key, writes int) {
	st, err := folder.OpenPhone(dir, diskstore.Options{Budget: 256 << 10, NoSync: true, Revertible: phone.Revertible, Vital: phone.Vital})
	must(t, err)
	must(t, phone.Create(st, wire.Invitation{Site: site}, rand.Reader))
	p, err := phone.Open(st, phone.Config{})
	must(t, err)
	for range writes {
		body := fmt.Appendf(nil, `{"text":"%s"}`, strings.Repeat(rand.Text(), 40))
		_, err = p.Write(clock.Now{}, event.Write{Kind: "note", Entities: []event.Entity{{Type: "patient", Key: "P-1"}}, Body: body})
		must(t, errors.Join(err, st.Sync()))
	}
	must(t, st.Close())
}

func TestARescueOfADamagedFolderHasEveryWriteOrSaysThatItLacksSome(t *testing.T) {
	const writes = 10
	sound := t.TempDir()
	enrolIn(t, sound, trust.Key{1}, writes)
	files, err := filepath.Glob(filepath.Join(sound, "phone", "*"))
	must(t, err)
	spoil := map[string]func(dir string, i int, data []byte) error{
		"copied only up to": func(dir string, i int, _ []byte) (err error) {
			for _, file := range files[i:] {
				if !strings.HasPrefix(filepath.Base(file), "key-") {
					err = errors.Join(err, os.Remove(filepath.Join(dir, filepath.Base(file))))
				}
			}
			return err
		},
		"without": func(dir string, i int, _ []byte) error { return os.Remove(filepath.Join(dir, filepath.Base(files[i]))) },
		"with half of": func(dir string, i int, data []byte) error {
			return os.WriteFile(filepath.Join(dir, filepath.Base(files[i])), data[:len(data)/2], 0o600)
		},
		"with zeros in the second half of": func(dir string, i int, data []byte) error {
			clear(data[len(data)/2:])
			return os.WriteFile(filepath.Join(dir, filepath.Base(files[i])), data, 0o600)
		},
	}
	lacking := 0
	for how, spoil := range spoil {
		for i, file := range files {
			dir := t.TempDir()
			data, err := os.ReadFile(file)
			must(t, errors.Join(err, os.CopyFS(dir, os.DirFS(sound)), spoil(filepath.Join(dir, "phone"), i, data)))
			history, err := Read([]string{dir}, nil)
			if err != nil || history.Events == writes || history.Events == 0 && history.HasGaps() {
				continue
			}
			lacking++
			var out bytes.Buffer
			must(t, history.WriteLines(&out))
			if survey, err := SurveyOf(&out); err != nil || !history.HasGaps() || survey.Locked == nil && len(survey.Unnamed) == 0 {
				t.Errorf("%s %s, it has %d writes. It has gaps: %t. Its file names %v and %v, with %v",
					how, filepath.Base(file), history.Events, history.HasGaps(), survey.Locked, survey.Unnamed, err)
			}
		}
	}
	if history, err := Read([]string{sound}, nil); err != nil || history.HasGaps() || lacking < 4 {
		t.Errorf("the sound folder gives %+v and %v, and only %d others lacked a write", history, err, lacking)
	}
}

func TestWhatOnePhoneCannotReadIsMissingUnlessAnotherHasIt(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal", "bea")
	first, last, unsent := site.Stamp(site.Write(0, "a")), site.Stamp(site.Write(0, "b")), site.Write(1, "c")
	failing := phoneOf(site, 0, nil, first)
	failing.Unread = bundle.Unread{Positions: event.Spans{last.Seal.Span()}, Writes: stretch.Ranges{stretch.Only(unsent.ID)}}
	if report, export, _ := merge(t, failing); report.Missing.Len() != 1 || report.Unreadable.Len() != 1 || !strings.Contains(export, "missing_writes") {
		t.Errorf("alone, it gives %+v", report)
	}
	if report, _, notes := merge(t, failing, phoneOf(site, 1, []event.Event{unsent}, last)); report.HasGaps() || notes != "abc" {
		t.Errorf("with another phone, it gives %q and %+v", notes, report)
	}
}

func TestARescueReadsEveryEnrolmentThatADeviceHasInTheSite(t *testing.T) {
	trial, site := trust.Key{1}, trust.Key{2}
	laptop, colleague := t.TempDir(), t.TempDir()
	second, third := filepath.Join(laptop, "sites", "lifeboat-site-2"), filepath.Join(laptop, "sites", "lifeboat-site-3")
	enrolIn(t, laptop, trial, 1)
	enrolIn(t, second, site, 2)
	enrolIn(t, third, site, 4)
	enrolIn(t, colleague, site, 8)
	if history, err := Read([]string{laptop, colleague}, nil); err != nil || history.Events != 14 || !slices.Equal(history.Foreign, []string{laptop}) {
		t.Errorf("with a colleague's phone it gives %+v and %v", history, err)
	}
	if _, err := Read([]string{laptop}, nil); err == nil || !strings.Contains(err.Error(), folder.Alone(laptop)) || !strings.Contains(err.Error(), third) {
		t.Errorf("alone, it does not ask which site is meant: %v", err)
	}
	if history, err := Read([]string{folder.Alone(laptop)}, nil); err != nil || history.Events != 1 {
		t.Errorf("the first site gives %+v and %v", history, err)
	}
	must(t, os.RemoveAll(filepath.Join(laptop, "phone")))
	if history, err := Read([]string{laptop}, nil); err != nil || history.Events != 6 {
		t.Errorf("once it has retired from the first site it gives %+v and %v", history, err)
	}
}

func TestACutRescueNamesAllThatItLacks(t *testing.T) {
	site := runtest.NewSite(t, 1, "amal")
	page := site.Stamp(site.Write(0, "a"), site.Write(0, "b"))
	unsent := []event.Event{site.Write(0, "c"), site.Write(0, "d")}
	_, export, _ := merge(t, phoneOf(site, 0, unsent, page))
	firstLine, _, _ := strings.Cut(export, "\n")
	survey, err := SurveyOf(strings.NewReader(firstLine + "\n"))
	must(t, err)
	if extent := survey.Extent.Minus(survey.Unnamed); !slices.Equal(extent, event.Spans{page.Seal.Span()}) {
		t.Errorf("it is known to go through %v", extent)
	}
	want := stretch.RangesOf(stretch.Only(unsent[0].ID), stretch.Only(unsent[1].ID))
	if len(survey.FormerLocked) != 1 || !slices.Equal(survey.FormerLocked[0].IDs, want) {
		t.Errorf("it awaits the writes %v", survey.FormerLocked)
	}
}

func TestAnEnrolmentThatHasOnlyItsKeysIsNotTakenForABlankOne(t *testing.T) {
	laptop, colleague := t.TempDir(), t.TempDir()
	second := filepath.Join(laptop, "sites", "lifeboat-site-2")
	enrolIn(t, laptop, trust.Key{1}, 1)
	enrolIn(t, second, trust.Key{2}, 2)
	enrolIn(t, colleague, trust.Key{2}, 4)
	blank, err := folder.OpenPhone(filepath.Join(laptop, "sites", "lifeboat-site-3"), diskstore.Options{NoSync: true})
	must(t, err)
	must(t, blank.Close())
	expect := func(events int, cut bool) {
		t.Helper()
		if history, err := Read([]string{laptop, colleague, colleague}, nil); err != nil || history.Events != events || history.HasGaps() != cut {
			t.Errorf("cut is %t, and a rescue gives %+v and %v", cut, history, err)
		}
		if report, err := verify.Folder(laptop, nil); err != nil || len(report.Damage) > 0 != cut {
			t.Errorf("cut is %t, and verify gives %+v and %v", cut, report, err)
		}
	}
	expect(6, false)
	files, err := filepath.Glob(filepath.Join(second, "phone", "*"))
	must(t, err)
	for _, file := range files {
		if !strings.HasPrefix(filepath.Base(file), "key-") {
			must(t, os.Remove(file))
		}
	}
	expect(4, true)
	must(t, folder.ErasePhone(filepath.Join(laptop, "sites", "lifeboat-site-3")))
	must(t, os.RemoveAll(filepath.Join(laptop, "sites")))
	if history, err := Read([]string{laptop}, nil); err != nil || !history.HasGaps() {
		t.Errorf("with no later enrolment copied, a rescue gives %+v and %v", history, err)
	}
	if report, err := verify.Folder(laptop, nil); err != nil || len(report.Damage) != 1 {
		t.Errorf("with no later enrolment copied, verify gives %+v and %v", report, err)
	}
}
