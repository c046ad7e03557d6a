package phone

import "lifeboat/internal/format/roster"

// disownLastBoot gives the boot before this one another number in the list that servers are shown. A list that goes on from
// that boot would pass for a restart, and the server would stop waiting for the device that is still in it.
func (p *Phone) disownLastBoot() {
	boots := p.state.Boots
	last := len(boots) - 2
	if last < 0 || (roster.Clone{Phone: p.outbox.next.Phone, Boot: boots[last]}).Line() == p.self().Line {
		return // that one marks its line, and it would take another device's place without it
	}
	boots[last] ^= boots[last+1]
	p.saveBoots()
}
