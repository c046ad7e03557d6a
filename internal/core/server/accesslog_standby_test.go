package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server/reading/auditing"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/store/memstore"
)

func TestAStandbyThatHasBecomeTheSpareIsAwayAfterARestart(t *testing.T) {
	s, _ := withRoles(t, []string{"a", "b", "c"})
	first := formerLeader{identity: s.cfg.Identity, disk: s.store}
	standby := formerLeader{identity: must(trust.NewServer(s.root, "test", 0, s.random)), disk: memstore.New()}
	s.server.MeetStandby(standby.identity.Cert, "https://192.168.1.11:7443", wire.Version, unlock.OwnKit, nil, true)
	s.run(time.Minute)
	s.wantAway("while it has no records", 0)
	handOver := func(from, to formerLeader) {
		s.cfg.Identity = to.identity
		s.takeOverWith(to.disk)
		s.connect(s.phones...)
		s.run(time.Minute)
		spare := must(phone.OpenMirror(from.disk, from.identity, s.random))
		auditing.StandDown(from.disk, func(e access.Entry) { spare.LogAtMirror(e, false) })
		s.connect(spare)
		s.wantAway("with the spare in reach", 0)
		s.unplug(spare)
		s.wantAway("with the spare out of reach", 1)
	}
	handOver(first, standby)
	handOver(standby, first)
	s.restart()
	s.connect(s.phones...)
	s.wantAway("after a restart", 1)
}
