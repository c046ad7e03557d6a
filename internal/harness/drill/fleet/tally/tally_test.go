package tally_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/fleet/tally"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

var term = event.Term(1 << 40)

// story has two phones write three doses each, in turn. All are safe but the last, which is only local.
func story() (*tally.Diary, []string) {
	diary, export := tally.NewDiary(nil, 0), []string{}
	for i := range 6 {
		id := event.ID{Phone: event.PhoneID(1 + i%2), Boot: 7, Counter: uint32(1 + i/2)}
		body, at := fmt.Sprintf(`{"dose":%d}`, i), position(i+1)
		w := event.Write{Entities: []event.Entity{{Type: "patient", Key: "P"}}, Kind: "dose", Body: []byte(body)}
		diary.Wrote(workload.Event{Phone: i % 2, Write: w}, id, nil, false)
		notice := phone.Notice{ID: id, State: event.Safe, Position: at}
		if i == 5 {
			notice = phone.Notice{ID: id, State: event.Local}
		}
		diary.Told(0, []phone.Notice{notice})
		export = append(export, fmt.Sprintf(`{"type":"patient","key":"P","kind":"dose","body":%s,"id":"%s","author":"phone-%d","position":"%s"}`, body, id, i%2, at))
	}
	diary.Settle()
	return diary, export
}

func position(seq int) event.Position { return event.Position{Term: term, Seq: uint32(seq)} }

func judge(t *testing.T, site tally.Site, export []string, crews int) (v tally.Verdict) {
	t.Helper()
	var err error
	if site.Export, err = tally.Count(strings.NewReader(strings.Join(export, "\n")), crews); err != nil {
		t.Fatal(err)
	}
	site.Unrecorded = func(int) bool { return false }
	v.Compare(site)
	return v
}

type fault func(export []string) []string

func drop(i int) fault { return func(e []string) []string { return slices.Delete(e, i, i+1) } }

func edit(i int, from, to string) fault {
	return func(e []string) []string { return slices.Replace(e, i, i+1, strings.Replace(e[i], from, to, 1)) }
}

func TestEachPlantedFaultIsCaught(t *testing.T) {
	lost, altered := func(v tally.Verdict) int { return v.Lost }, func(v tally.Verdict) int { return v.Altered }
	reordered := func(v tally.Verdict) int { return v.Reordered }
	for name, c := range map[string]struct {
		plant fault
		count func(tally.Verdict) int
	}{
		"a hole":          {drop(2), lost},
		"a local write":   {drop(5), lost},
		"another body":    {edit(2, `"dose":2`, `"dose":9`), altered},
		"another author":  {edit(2, "phone-0", "phone-1"), altered},
		"a stranger":      {edit(5, "phone-1", "visitor"), altered},
		"a repeated line": {func(e []string) []string { return append(e, e[5]) }, func(v tally.Verdict) int { return v.Duplicated }},
		"a swap":          {func(e []string) []string { e[1], e[2] = e[2], e[1]; return e }, reordered},
	} {
		for _, crews := range []int{0, 1} {
			diary, export := story()
			claims, _ := diary.Claims()
			if crews > 0 {
				claims = tally.Fold(claims, 0)
			}
			if v := judge(t, tally.Site{Claims: claims}, export, crews); !v.OK() || v.Matched != 6 {
				t.Fatalf("a true export gives %+v", v)
			}
			if v := judge(t, tally.Site{Claims: claims}, c.plant(export), crews); c.count(v) == 0 {
				t.Errorf("%s, with %d crews, gives %+v", name, crews, v)
			}
		}
	}
}

func TestASettledWriteKeepsItsPosition(t *testing.T) {
	diary, export := story()
	claims, _ := diary.Claims()
	export = edit(4, position(5).String(), position(6).String())(export)
	export = edit(5, position(6).String(), position(7).String())(export)
	if v := judge(t, tally.Site{Claims: claims}, export, 0); v.Reordered != 1 {
		t.Errorf("got %+v", v)
	}
}

func TestALostPhoneOwesOnlyWhatWasSafe(t *testing.T) {
	diary, export := story()
	diary.Lose(1)
	claims, _ := diary.Claims()
	if v := judge(t, tally.Site{Claims: claims, LostPhones: 1}, export[:5], 0); !v.OK() || v.Forfeited != 1 || v.Matched != 5 {
		t.Errorf("without its local write: %+v", v)
	}
	export = drop(3)(export[:5])
	if v := judge(t, tally.Site{Claims: claims, LostPhones: 2, Missing: 1}, export, 0); v.Lost != 1 {
		t.Errorf("without a safe write, and two phones lost: %+v", v)
	}
	if v := judge(t, tally.Site{Claims: claims, LostPhones: 3, Missing: 1}, export, 0); !v.OK() {
		t.Errorf("with that write listed, and three phones lost: %+v", v)
	}
	if v := judge(t, tally.Site{Claims: claims, LostPhones: 3}, export, 0); v.Lost != 1 {
		t.Errorf("with that write hidden: %+v", v)
	}
}

func TestACopiedWriteOutlivesTwoPhones(t *testing.T) {
	diary, export := story()
	diary.Told(0, []phone.Notice{{ID: event.ID{Phone: 2, Boot: 7, Counter: 3}, State: event.Copied}})
	diary.Lose(1)
	claims, _ := diary.Claims()
	if v := judge(t, tally.Site{Claims: claims, LostPhones: 2}, export, 0); !v.OK() || v.Copied != 1 || v.Rescued != 1 {
		t.Errorf("with the copied write: %+v", v)
	}
	if v := judge(t, tally.Site{Claims: claims, LostPhones: 2}, export[:5], 0); v.Lost != 1 {
		t.Errorf("without it, and two phones lost: %+v", v)
	}
	if v := judge(t, tally.Site{Claims: claims, LostPhones: 3}, export[:5], 0); !v.OK() || v.Forfeited != 1 {
		t.Errorf("without it, and three phones lost: %+v", v)
	}
}

func TestAnUnfinishedRebuildDoesNotPass(t *testing.T) {
	diary, export := story()
	claims, _ := diary.Claims()
	if v := judge(t, tally.Site{Claims: claims, Rebuilding: true}, export[:2], 0); v.OK() || v.Unfinished != 4 || v.Lost != 0 {
		t.Errorf("got %+v", v)
	}
}
