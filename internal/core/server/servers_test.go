package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store/memstore"
)

// The thief may destroy the server that he copied, so the phones must know of his.
func TestAReplacementKnowsOfASpareThatCopiedTheDeadServer(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 3)...)
	s.write(10)
	identity := must(trust.NewServer(s.root, "test", 0, s.random))
	spare := must(phone.OpenMirror(memstore.New(), identity, s.random))
	s.connect(spare)
	s.run(time.Second)
	if !s.server.CopiedBy(identity.Cert.Key) {
		t.Fatal("the spare is not copying")
	}
	s.replace()
	s.connect(s.phones...)
	s.run(3 * time.Second)
	if servers := s.server.Roster().Servers(); len(servers) != 3 || servers[1].Key != identity.Cert.Key || servers[1].Time == 0 {
		t.Errorf("the replacement knows of %v", servers)
	}
}
