package phone

import (
	"lifeboat/internal/pack"
	"lifeboat/internal/run"
)

// scrub is done at each sync. It reads one of the runs that others rely on this phone for, and one share, so that damage is found
// while other copies still exist. Now and then it writes one copy of the identity afresh, which moves the two apart on disk.
func (p *Phone) scrub() {
	p.scrubs++
	if items := p.stock.Items(); len(items) > 0 {
		if it := items[p.scrubs%len(items)]; it.Parts.Has(run.Paged) || p.onDuty(it) {
			_, _ = p.read(it) // which sets aside and reports what fails
		}
	}
	if shares := p.shares.Items(); len(shares) > 0 {
		_, _ = p.readShare(shares[(p.scrubs+int(p.outbox.next.Boot>>16&0xffff))%len(shares)]) // each boot starts elsewhere
	}
	if p.mirror == nil && p.scrubs%16 == 1 {
		p.store.Put(identityKeys[p.scrubs/16%len(identityKeys)], pack.Record(p.id))
	}
}
