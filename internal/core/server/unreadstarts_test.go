package server_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// partlyRead is a disk whose files since some moment cannot be read. It gives what it had then, and the vital values.
type partlyRead struct {
	store.Store
	whole *memstore.Store
}

func readUpTo(then, whole *memstore.Store) partlyRead {
	visible := then.Clone()
	for key := range whole.List() {
		if phone.Vital(key) {
			visible.Put(key, must(whole.Get(key)))
		}
	}
	return partlyRead{visible, whole}
}

func (st partlyRead) Put(key string, value []byte) {
	st.Store.Put(key, value)
	st.whole.Put(key, value)
}

func (st partlyRead) Delete(key string) {
	st.Store.Delete(key)
	st.whole.Delete(key)
}

func (partlyRead) Damage() []string { return []string{store.UnreadPart} }

// startFirstOn starts the first phone again, out of range.
func (s *site) startFirstOn(disk store.Store) *phone.Phone {
	s.unplug(s.phones[0])
	s.phones[0] = must(phone.Open(disk, phone.Config{LeaveUnreadableWrites: true, Random: s.random}))
	return s.phones[0]
}

func (s *site) expectNoCopies() {
	s.t.Helper()
	if copied := s.server.Snapshot().CopiedPhones(); len(copied) > 0 {
		s.t.Errorf("%v is taken to have been copied", copied)
	}
}

func doseOnForm(form any) event.Write {
	dose := clinical("drug_dose", `{"drug":"morphine"}`, inpatient)
	dose.Form = fmt.Sprint(form)
	return dose
}

func TestAFormWhoseTraceCannotBeReadCountsOnce(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(4, phone.Config{})[0]
	ids := map[string]event.ID{"in sight": must(s.phones[0].Write(s.now, doseOnForm("in sight")))}
	s.syncAll()
	then := disk.Clone()
	ids["safe"] = must(s.phones[0].Write(s.now, doseOnForm("safe")))
	s.syncAll()
	s.expectAllSafe()
	ids["unsent"] = must(s.startFirstOn(disk).Write(s.now, doseOnForm("unsent")))

	for start := range 2 {
		p := s.startFirstOn(readUpTo(then, disk))
		for form, first := range ids {
			again, err := p.Write(s.now, doseOnForm(form))
			if safe := form == "in sight" || form == "safe"; safe && again != first || !safe && !errors.Is(err, phone.ErrFormUnread) {
				t.Errorf("the form %q is recorded as %s, and again gives %s, %v", form, first, again, err)
			}
		}
		for i := range 100 { // care goes on
			form := fmt.Sprint("new ", start, i)
			ids[form] = must(p.Write(s.now, doseOnForm(form)))
		}
	}

	p := s.startFirstOn(disk)
	for form, first := range ids {
		if again := must(p.Write(s.now, doseOnForm(form))); again != first {
			t.Errorf("the form %q is recorded as %s, and again as %s", form, first, again)
		}
	}
	s.connect(p)
	s.run(5 * time.Second)
	s.expect(server.Whole, len(ids))
}

// writeForms gives the first phone some forms, and fails if it refuses one.
func (s *site) writeForms(name string, n int) {
	s.t.Helper()
	for i := range n {
		if _, err := s.phones[0].Write(s.now, doseOnForm(fmt.Sprint(name, i))); err != nil {
			s.t.Fatalf("form %d of %q: %v", i, name, err)
		}
	}
}

func (s *site) expectFormsUnread(name string, from, to int) {
	s.t.Helper()
	for i := from; i < to; i++ {
		if id, err := s.phones[0].Write(s.now, doseOnForm(fmt.Sprint(name, i))); !errors.Is(err, phone.ErrFormUnread) {
			s.t.Fatalf("form %d of %q again gives %s, %v", i, name, id, err)
		}
	}
}

func TestAPhoneWithAnUnreadBacklogRecordsNoneOfItTwiceAndTakesNewForms(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(1, phone.Config{})[0]
	then := disk.Clone()
	s.writeForms("backlog", 4000)
	for start := range 2 {
		s.startFirstOn(readUpTo(then, disk))
		s.expectFormsUnread("backlog", 0, 4000)
		s.writeForms(fmt.Sprint("start ", start, ":"), 100)
	}
}

// upgradedWithAForm has an earlier release, which kept no list of forms, take a form. It gives the disk from before that too.
func upgradedWithAForm(t *testing.T) (s *site, then, disk *memstore.Store) {
	s = newSite(t, server.Config{})
	disk = s.enrolOnDisks(1, phone.Config{})[0]
	then = disk.Clone()
	s.writeForms("old", 1)
	for key := range disk.List() {
		if phone.Spillable(key) || key == "pn" { // the list of forms, and its length
			disk.Delete(key)
			then.Delete(key)
		}
	}
	return s, then, disk
}

func TestAnUnreadFormOfAnEarlierReleaseCountsOnce(t *testing.T) {
	s, then, disk := upgradedWithAForm(t)
	for range 2 {
		p := s.startFirstOn(readUpTo(then, disk))
		s.expectFormsUnread("old", 0, 1)
		must(p.Write(s.now, doseOnForm("")))
	}
	must(s.startFirstOn(disk).Write(s.now, doseOnForm("new")))
}

func TestAPhoneThatIsUpgradedWithAnUnreadFileTakesFormsOnceThatIsMovedAway(t *testing.T) {
	s, then, _ := upgradedWithAForm(t)
	s.startFirstOn(partlyRead{then, memstore.New()})
	s.expectFormsUnread("new", 0, 1)
	s.startFirstOn(then)
	s.writeForms("new", 1)
}

func TestStartsInARowWithReadErrorsDoNotMakeAPhoneACopy(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(4, phone.Config{})[0]
	s.treat(s.phones[0], "triage", `{"category":"yellow"}`)
	then := disk.Clone()
	const starts = 12
	for i := range starts {
		must(s.startFirstOn(readUpTo(then, disk)).Write(s.now, pressure(100+i)))
	}
	s.connect(s.startFirstOn(disk))
	s.treat(s.phones[0], "triage", `{"category":"red"}`)
	s.run(3 * time.Second)
	s.expect(server.Whole, starts+2)
	s.expectLast(`{"category":"red"}`)
	s.expectNoCopies()
}

func TestAnOldWriteThatComesBackIntoSightIsNotTakenForThePhonesLast(t *testing.T) {
	s := newSite(t, server.Config{})
	disk := s.enrolOnDisks(4, phone.Config{})[0]
	must(s.phones[0].Write(s.now, pressure(100)))
	then := disk.Clone() // with that write in the outbox
	s.treat(s.phones[0], "triage", `{"category":"yellow"}`)
	s.connect(s.startFirstOn(readUpTo(then, disk)))
	s.syncAll()
	s.expectAllSafe()
	s.connect(s.startFirstOn(disk))
	s.treat(s.phones[0], "triage", `{"category":"red"}`)
	s.run(3 * time.Second)
	s.expect(server.Whole, 3)
	s.expectNoCopies()
}

func TestAPhoneWhoseLatestStartsCannotBeReadIsNotTakenForARestoredCopy(t *testing.T) {
	for _, starts := range []int{1, 12} { // and more than a phone lists
		s := newSite(t, server.Config{})
		disk := s.enrolOnDisks(4, phone.Config{})[0]
		then := disk.Clone()
		for range starts {
			s.connect(s.startFirstOn(disk))
			s.run(time.Second)
		}
		s.connect(s.startFirstOn(readUpTo(then, disk)))
		s.treat(s.phones[0], "triage", `{"category":"red"}`)
		s.expect(server.Whole, 1)
		s.expectNoCopies()
	}
}
