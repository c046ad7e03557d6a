package judge

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
)

func broken(v Verdict) string {
	var sorts []string
	for i, count := range []int{v.Lost, v.Duplicated, v.Reordered, v.Altered, v.FalseClaims} {
		if count > 0 {
			sorts = append(sorts, []string{"lost", "duplicated", "reordered", "altered", "false"}[i])
		}
	}
	return strings.Join(sorts, " ")
}

// Each case plants one fault in a good site of 12 writes, and names the promises that must be found broken.
func TestPlantedFaultsAreCaught(t *testing.T) {
	cases := []struct {
		name, want string
		plant      func(*site)
	}{
		{"an event that a phone holds is dropped", "lost false", func(s *site) { s.omit(5) }},
		{"the last event is dropped", "lost false", func(s *site) { s.omit(12) }},
		{"an outbox is not taken", "lost", func(s *site) { s.Disks[1].Outbox = []event.ID{s.write(1).ID} }},
		{"a living phone forgets its local write", "lost", func(s *site) { s.write(1) }},
		{"a safe write is nowhere after two losses", "lost", func(s *site) {
			s.honestGap(5)
			s.Custody = true
			s.Lost(1)
			s.Squeezed(2)
		}},
		{"a server's own disk drops a stamp", "lost", func(s *site) { s.honestGap(5); s.Durable = []event.Term{first} }},

		{"a resend is counted again", "duplicated", func(s *site) { s.stamp(s.history[3], at(second, 1)) }},
		{"a restored phone reuses an id", "duplicated", func(s *site) {
			s.counters[3]--
			e := s.write(3)
			e.Position = at(second, 1)
			s.history[11] = e
			s.Disks, s.Custody = nil, false
		}},

		{"two lines are swapped", "reordered", func(s *site) { s.history[4], s.history[5] = s.history[5], s.history[4] }},
		{"two events trade positions", "reordered", func(s *site) {
			s.history[4].Event, s.history[5].Event = s.history[5].Event, s.history[4].Event
		}},
		{"an author's writes are stamped out of order", "reordered", func(s *site) {
			a, b := s.write(0), s.write(0)
			s.stamp(b, at(second, 1))
			s.stamp(a, at(second, 2))
		}},
		{"a second stamp wins over a recovered first", "reordered", func(s *site) { s.stamp(s.omit(12), at(second, 1)) }},
		{"a write comes before what its author had seen", "reordered", func(s *site) {
			s.stamp(s.write(1), at(second, 2))
			s.Saw(0, at(second, 2))
			s.stamp(s.write(0), at(second, 1))
			s.history[12], s.history[13] = s.history[13], s.history[12]
		}},
		{"two writes are told one position", "reordered", func(s *site) {
			s.stamp(s.write(0), at(second, 1))
			s.stamp(s.write(1), at(second, 1))
		}},

		{"a body loses its white space", "altered", func(s *site) { s.history[2].Body = []byte(`{"drug":"ketamine"}`) }},
		{"a kind changes", "altered", func(s *site) { s.history[2].Kind = "note" }},
		{"an entity is dropped", "altered", func(s *site) { s.history[2].Entities = s.history[2].Entities[:1] }},
		{"an author changes", "altered", func(s *site) { s.authors[s.history[2].ID] = "phone-0" }},
		{"an event is invented", "altered", func(s *site) {
			s.history = append(s.history, s.history[0])
			s.history[12].ID.Boot++
		}},
		{"a line is garbled", "lost altered false", func(s *site) { s.history[2].Body = []byte(`{"dr`) }},

		{"whole, with a gap listed", "false", func(s *site) { s.honestGap(5); s.Status.State = whole }},
		{"whole, with a gap hidden", "false", func(s *site) { s.honestGap(5); s.Gaps, s.Status = nil, Status{State: whole} }},
		{"whole, with a phone unheard", "false", func(s *site) { s.Silent = []int{2} }},
		{"whole too soon", "false", func(s *site) { s.Claimed(s.Mark(), Status{State: whole, Events: 11}) }},
		{"caught up on part of the roster", "false", func(s *site) { s.Claimed(s.Mark(), Status{State: caughtUp}) }},
		{"caught up short of a heard phone's receipt", "false", func(s *site) {
			s.Claimed(s.Mark(), Status{State: caughtUp, Events: 10, Unheard: []string{scenario.PhoneName(3)}})
		}},
		{"caught up in the run, with gaps", "false", func(s *site) { s.Claimed(0, Status{State: caughtUp, Missing: 1}) }},
		{"an unheard phone is not named", "false", func(s *site) { s.Silent, s.Status.State = []int{2}, caughtUp }},
		{"more events are counted than held", "false", func(s *site) { s.Status.Events = 13 }},
		{"the count and the list differ", "false", func(s *site) { s.honestGap(5); s.Status.Missing = 2 }},
		{"a missing record is counted as a picture", "false", func(s *site) { s.honestGap(5); s.Status.Missing, s.MissingPictures = 0, 1 }},
		{"a gap is listed that is none", "false", func(s *site) {
			s.Gaps, s.Status = []Gap{{Span: span(first, 3, 3)}}, Status{State: gaps, Missing: 1}
		}},
		{"a gap names the wrong patient", "false", func(s *site) { s.honestGap(5); s.Gaps[0].Entities = s.history[0].Entities }},
		{"a gap names the wrong event", "false", func(s *site) { s.honestGap(5); s.Gaps[0].ID = s.history[0].ID }},
		{"an indexed gap names nobody", "false", func(s *site) { s.honestGap(5); s.Gaps[0].Entities = nil }},
		{"a checkpoint matches without all its entries", "false", func(s *site) { s.claimCheckpoint("matches", 12, 11) }},
		{"a faultless rebuild differs", "false", func(s *site) { s.claimCheckpoint("differs", 12, 12) }},
		{"a checkpoint is never checked", "false", func(s *site) { s.claimCheckpoint("checking", 12, 12) }},
		{"a checkpoint miscounts", "false", func(s *site) { s.claimCheckpoint("matches", 11, 12) }},
		{"an absent entry is counted against no chart", "false", func(s *site) { s.absentEntry(5, 0) }},
		{"an absent entry is counted twice", "false", func(s *site) { s.absentEntry(5, 2) }},
		{"a carried write is not taken", "lost", func(s *site) { s.copied(3, 0, 1); s.destroyLast() }},
		{"a copied write is nowhere after two losses", "lost", func(s *site) { s.copied(3, 2); s.destroyLast(); s.destroyLast() }},
		{"an author drops a write that only absent phones carry", "lost", func(s *site) {
			s.copied(3, 0, 1, 2)
			s.away(0, 1, 2)
			s.Disks[3].Outbox = nil
		}},
		{"copied, on two phones", "false", func(s *site) { s.copied(3, 2); s.away(2, 3) }},
		{"copied, on a phone and its clone", "false", func(s *site) {
			s.copied(3, 1, 2)
			s.away(1, 2, 3)
			s.Disks[1].Enrolment = s.Disks[2].Enrolment
		}},
		{"whole before a carried write is in", "false", func(s *site) {
			e := s.copied(3, 0, 1)
			s.destroyLast()
			s.Carried(0, s.Disks[0].Carried)
			s.Claimed(s.Mark(), Status{State: whole, Events: 12})
			s.stamp(e, at(second, 1))
		}},
		{"safe, on two phones", "false", func(s *site) { s.Disks[0].Bodies, s.Disks[1].Bodies = nil, nil }},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := newSite(12)
			c.plant(s)
			if v := s.verdict(t); broken(v) != c.want || v.OK() || len(v.Findings) == 0 {
				t.Errorf("found %q broken, want %q: %q", broken(v), c.want, v.Findings)
			}
		})
	}
}

func TestWhatThePromisesAllowPasses(t *testing.T) {
	cases := map[string]func(*site){
		"nothing goes wrong":                func(s *site) { s.Claimed(s.Mark(), Status{State: whole, Events: 12}) },
		"a checkpoint matches":              func(s *site) { s.claimCheckpoint("matches", 12, 12) },
		"an absent entry is counted":        func(s *site) { s.absentEntry(5, 1) },
		"a gap is listed":                   func(s *site) { s.honestGap(5) },
		"a gap with no index has no entity": func(s *site) { s.honestGap(5); s.Disks[0].Index, s.Gaps[0].Entities = nil, nil },
		"only an unheard phone knows of the last write": func(s *site) {
			s.Claimed(s.Mark(), Status{State: caughtUp, Events: 11, Unheard: []string{scenario.PhoneName(3)}})
		},
		"three losses take a safe write": func(s *site) {
			s.honestGap(5)
			s.Custody, s.Disks = true, s.Disks[:1]
			s.Lost(1)
			s.Lost(2)
			s.Lost(3)
		},
		"a local write goes with its phone": func(s *site) { s.write(3); s.Lost(3) },
		"a write waits on an absent phone": func(s *site) {
			s.Disks[2].Outbox, s.Disks[2].Reachable = []event.ID{s.write(2).ID}, false
			s.Silent, s.Status = []int{2}, Status{State: caughtUp, Unheard: []string{"phone-2"}}
		},
		"a copied write waits on three absent phones": func(s *site) { s.copied(3, 1, 2); s.away(1, 2, 3) },
		"a silent phone is written off":               func(s *site) { s.Silent, s.WrittenOff = []int{2}, []int{2} },
		"a second stamp goes back to the first": func(s *site) {
			e := s.write(0)
			s.Told(e.ID, event.Stamped, at(second, 1))
			e.Position = at(first, 13)
			s.history = append(s.history, e)
		},
		"an event whose first stamp is lost stands ahead of its successor": func(s *site) {
			a, b := s.write(0), s.write(0)
			s.stamp(a, at(second, 1))
			s.stamp(b, at(first, 14))
		},
	}
	for name, arrange := range cases {
		t.Run(name, func(t *testing.T) {
			s := newSite(12)
			arrange(s)
			if v := s.verdict(t); !v.OK() || v.Recovered != len(s.history) || v.Written != s.lines {
				t.Errorf("verdict: %+v", v)
			}
		})
	}
}

func TestLostForGoodExcusesNothing(t *testing.T) {
	s := newSite(12)
	s.write(3)
	s.write(3)
	s.copied(3, 1, 2)
	s.away(1, 2)
	s.destroyLast()
	if v := s.verdict(t); !v.OK() || v.LostForGood != 2 {
		t.Errorf("want the two local writes lost for good, and not the one that absent phones carry: %+v", v)
	}
}

func TestEveryOmissionIsCountedAcrossBlocks(t *testing.T) {
	s := newSite(3 * blockSize)
	for _, line := range []int{3 * blockSize, 2*blockSize + 1, blockSize, blockSize - 1, 1} {
		s.omit(line)
	}
	if v := s.verdict(t); v.Lost != 5 || v.Recovered != 3*blockSize-5 {
		t.Errorf("verdict: %+v", v)
	}
}

func TestASavedRecordJudgesAlike(t *testing.T) {
	s := newSite(12)
	s.omit(5)
	want := s.verdict(t)
	var saved bytes.Buffer
	err := s.Save(&saved)
	if err == nil {
		s.Record, err = LoadRecord(&saved)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got := s.verdict(t); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func BenchmarkJudgeAMillion(b *testing.B) {
	s := newSite(1_000_000)
	text := s.exportText()
	for b.Loop() {
		s.Export = bytes.NewReader(text)
		if v, err := s.Judge(s.Ending); err != nil || !v.OK() {
			b.Fatal(v, err)
		}
	}
}
