package cases

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// A stockedSite is a server that takes records one after another.
type stockedSite struct {
	stillServer
	written uint32
}

func (s *stockedSite) add(kind, body string, on ...event.Entity) {
	s.written++
	must(s.Import(event.Event{ID: event.ID{Phone: 8, Boot: 1, Counter: s.written}, Time: time.Now().UnixMilli(), Kind: kind, Entities: on, Body: []byte(body)}, 0))
}

func (s *stockedSite) index() *Index {
	s.Commit()
	return NewIndex(s.stillServer, func() store.FileCache { return memstore.NewFileCache() }, slog.New(slog.DiscardHandler))
}

// bag gives one of a single donation.
func bag(n int) event.Entity {
	return event.Entity{Type: record.UnitType, Key: fmt.Sprintf("G000000000000-E%04dV00", n)}
}

func bandNumbered(n int) event.Entity {
	return event.Entity{Type: record.PatientType, Key: fmt.Sprintf("P-%05d", n)}
}

func TestARowIsNoLargerInALargeFamily(t *testing.T) {
	for name, c := range map[string]struct {
		add  func(s *stockedSite, n int)
		list func(*Index, func(List) error) error
	}{
		"the bags of a donation": {
			func(s *stockedSite, n int) {
				s.add("blood_receive", `{"group":"O-","product":"red_cells","expires":"2099-01-01"}`, bag(n))
			},
			func(x *Index, use func(List) error) error { return x.Blood(t.Context(), true, time.Time{}, use) },
		},
		"the same, in a recall": {
			func(s *stockedSite, n int) { s.add("blood_receive", `{"group":"O-"}`, bag(n)) },
			func(x *Index, use func(List) error) error { return x.Donation(t.Context(), bag(0).Key, false, use) },
		},
		"patients who were each split from the last": {
			func(s *stockedSite, n int) {
				if s.add("register", `{"admit":true}`, bandNumbered(n)); n > 0 {
					s.add("split", fmt.Sprintf(`{"into":%q}`, bandNumbered(n).Key), bandNumbered(n-1), bandNumbered(n))
				}
			},
			func(x *Index, use func(List) error) error { return x.Board(t.Context(), "", time.Time{}, use) },
		},
	} {
		bytesPerRow := func(rows int) int {
			site := &stockedSite{stillServer: serverWith()}
			for n := range rows {
				c.add(site, n)
			}
			x, listed := site.index(), 0
			x.Pace.MostUnsaved = 1 << 40
			must(0, c.list(x, func(list List) error {
				return list.Each(func(row *Row) error {
					if listed++; len(row.Chains) < rows {
						t.Fatalf("%s: a row rests on %d chains of %d", name, len(row.Chains), rows)
					}
					return nil
				})
			}))
			if listed != rows {
				t.Fatalf("%s: %d of %d are listed", name, listed, rows)
			}
			must(0, x.Board(t.Context(), "", time.Time{}, func(List) error { return nil }))
			return x.all.stored.Unsaved() / rows
		}
		if few, many := bytesPerRow(5), bytesPerRow(1000); many > 2*few {
			t.Errorf("%s: each of 5 takes %d bytes, and each of 1,000 takes %d", name, few, many)
		}
	}
}

func TestChartsThatNoFoldReadsAreNotNoted(t *testing.T) {
	site := &stockedSite{stillServer: serverWith("P-1")}
	x := site.index()
	x.CatchUp(t.Context())
	for n := range 100 {
		site.add("moved", `{}`, event.Entity{Type: "specimen", Key: fmt.Sprint(n)})
	}
	site.add("note", `{}`, bandNumbered(1))
	site.Commit()
	if _, changed, err := x.all.lookAgain(t.Context()); err != nil || len(changed) != 1 {
		t.Errorf("%d charts were noted: %v", len(changed), err)
	}
}

func siteOfPatients(patients int) *Index {
	site := &stockedSite{stillServer: serverWith()}
	for n := range patients {
		site.add("register", `{"name":"Omar <Ali>","ward":"A","admit":true}`, bandNumbered(n))
	}
	return site.index()
}

// A longestWrite notes the most that is written at once.
type longestWrite struct {
	all     bytes.Buffer
	longest int
}

func (w *longestWrite) Write(data []byte) (int, error) {
	w.longest = max(w.longest, len(data))
	return w.all.Write(data)
}

func TestAReportIsWrittenInPiecesAndReadsAsAWhole(t *testing.T) {
	report := must(siteOfPatients(1000).Report(t.Context(), "", time.Time{}))
	var out longestWrite
	must(0, report.WriteJSON(&out, map[string]bool{"partial": true}))
	var got, want map[string]any
	must(0, json.Unmarshal(out.all.Bytes(), &got))
	must(0, json.Unmarshal(must(json.Marshal(report)), &want))
	if want["partial"] = true; !reflect.DeepEqual(got, want) {
		t.Errorf("it reads %.300s", out.all.Bytes())
	}
	if out.longest > out.all.Len()/4 {
		t.Errorf("%d bytes of %d were written at once", out.longest, out.all.Len())
	}
}

func TestOnlyALargeReportWaitsForMemory(t *testing.T) {
	onlyTheLargeWaits(t, siteOfPatients(100), siteOfPatients(8000), func(ctx context.Context, x *Index) error {
		_, err := x.Report(ctx, "", time.Time{})
		return err
	})
}

func TestOnlyALargeDonationWaitsForMemory(t *testing.T) {
	siteOfBags := func(bags int) *Index {
		site := &stockedSite{stillServer: serverWith()}
		for n := range bags {
			site.add("blood_receive", `{}`, bag(n))
		}
		return site.index()
	}
	few, many := siteOfBags(4), siteOfBags(2000)
	onlyTheLargeWaits(t, few, many, func(ctx context.Context, x *Index) error {
		return x.Donation(ctx, bag(0).Key, false, func(List) error { return nil })
	})
	onlyTheLargeWaits(t, few, many, func(ctx context.Context, x *Index) error {
		_, err := x.Search(ctx, Question{Donation: bag(0).Key}, time.Minute)
		return err
	})
}

func onlyTheLargeWaits(t *testing.T, few, many *Index, read func(context.Context, *Index) error) {
	synctest.Test(t, func(t *testing.T) {
		status := func(x *Index) int {
			answer := httptest.NewRecorder()
			bound.Readers(0, reply.Handler(func(_ http.ResponseWriter, r *http.Request) error {
				return read(r.Context(), x)
			})).ServeHTTP(answer, httptest.NewRequestWithContext(context.Background(), http.MethodGet, "/", nil))
			return answer.Code
		}
		for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable} { // the first must have given its room back
			if small, large := status(few), status(many); small != http.StatusOK || large != want {
				t.Errorf("a small read gets %d, and a large one %d; want %d", small, large, want)
			}
			if want == http.StatusOK {
				others := bound.Bulk.Claim()
				defer others.Release()
				must(0, others.Raise(t.Context(), 1<<40))
			}
		}
	})
}
