package e2e

import "testing"

func (s *server) awaitCopy(entries int) {
	s.t.Helper()
	eventually(s.t, s.dir+" is a spare with a full copy", func() bool {
		st := s.status()
		return st.Role.Spare && st.Role.Copy.Entries >= entries
	})
}

// settle waits until one of two servers is in the state and the other is its spare, and returns them in that order.
func settle(a, b *server, state string, events int) (leader, spare *server) {
	a.t.Helper()
	eventually(a.t, "one server is "+state+" and the other is its spare", func() bool {
		leader, spare = a, b
		if a.status().Role.Spare {
			leader, spare = b, a
		}
		st := leader.status()
		return st.State == state && st.Events == events && spare.status().Role.Spare
	})
	return leader, spare
}

func TestSpareTakesOverAndTheOldServerBecomesItsSpare(t *testing.T) {
	t.Parallel()
	site, first := newSite(t)
	phones := site.enrol(first, "amal", "bea", "chen")
	write("safe", 10, phones...)
	second := site.blank("second", anyPort, "--peer", first.url)
	second.awaitCopy(30)
	refused(t, first.url, "invite", "--data", second.dir, "--name", "dara")
	first.awaitLog("phones are told")
	write("safe", 1, phones...)
	before := first.export()

	first.kill()
	write("safe", 5, phones...)
	second.await("whole", 48)
	startsWith(t, second.export(), before)

	returned := site.serve("first", first.address())
	returned.awaitCopy(48)
	second.destroy()
	write("safe", 1, phones...)
	returned.await("whole", 51)
	hasEachOnce(t, returned.export(), phones...)
}

func TestOldDiskHandsOverWhatNoPhoneHas(t *testing.T) {
	t.Parallel()
	site, old := newSite(t)
	phones := site.enrol(old, "amal", "bea", "chen")
	phones[1].stop()
	phones[2].stop()
	write("stamped", 10, phones[0])
	phones[0].kill()
	old.kill()

	replacement := site.blank("replacement", old.address())
	bea, chen := site.runPhone("bea"), site.runPhone("chen")
	write("stamped", 1, bea, chen)
	returned := site.serve("first", anyPort)
	leader, _ := settle(replacement, returned, "caught-up", 12)
	hasEachOnce(t, leader.export(), phones[0], bea, chen)
}

func TestTwoBlankServersAtOnceEndAsOneHistory(t *testing.T) {
	t.Parallel()
	site, old := newSite(t)
	phones := site.enrol(old, "amal", "bea", "chen", "dara")
	write("safe", 5, phones...)
	before := old.export()
	for _, p := range phones {
		p.stop()
	}
	left := site.blank("left", anyPort)
	right := site.blank("right", anyPort, "--peer", left.url)
	old.destroy()

	var again []*phone
	for i, p := range phones {
		again = append(again, site.runPhone(p.name, "--server", []string{left.url, right.url}[i%2]))
	}
	write("safe", 5, again...)
	leader, _ := settle(left, right, "whole", 40)
	startsWith(t, leader.export(), before)
	hasEachOnce(t, leader.export(), append(phones, again...)...)
}
