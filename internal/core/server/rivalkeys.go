package server

import (
	"crypto/ecdh"
	"slices"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/unlock"
)

const (
	// rivalKeysKey stores the private keys that have been put together.
	rivalKeysKey = "supgrade rivals"
	// mostRivalsGathered bounds the keys whose shares are remembered, since any phone can make some up.
	mostRivalsGathered = 4096
)

// rivalKeys is the rescue keys of kits that lost to this server's. They open what holders were sent under those.
type rivalKeys struct {
	shares map[[32]byte][]unlock.Share // by public key; only the latest, so that a false one is outlived
	known  [][32]byte
}

func (r *rivalKeys) private() (keys []*ecdh.PrivateKey) {
	for _, secret := range r.known {
		key, _ := ecdh.X25519().NewPrivateKey(secret[:]) // fails only for another length
		keys = append(keys, key)
	}
	return keys
}

// take reports whether a share completes a key.
func (r *rivalKeys) take(key unlock.RescueKey) bool {
	if r.shares == nil || len(r.shares) >= mostRivalsGathered {
		r.shares = map[[32]byte][]unlock.Share{}
	}
	shares := slices.DeleteFunc(r.shares[key.Public], func(other unlock.Share) bool { return other.Phone == key.Share.Phone })
	shares = append(shares, key.Share)
	shares = shares[max(0, len(shares)-unlock.HoldersQuorum):]
	r.shares[key.Public] = shares
	private := unlock.Combine(key.Public, shares)
	if private == nil || slices.Contains(r.known, [32]byte(private.Bytes())) || len(r.known) >= wire.MostRivalKeys {
		return false
	}
	r.known = append(r.known, [32]byte(private.Bytes()))
	return true
}

// onRivalKeys has every holder dial again once a key is complete, to be asked afresh for what could not be opened.
func (s *Server) onRivalKeys(c *session, m *wire.RivalKeys) {
	for _, key := range m.Keys[:min(len(m.Keys), wire.MostRivalKeys)] {
		if key.Quorum != unlock.HoldersQuorum || key.Share.Phone != c.Client.Member.Phone || !s.rivalKeys.take(key) {
			continue
		}
		s.store.Put(rivalKeysKey, pack.Record(s.rivalKeys.known))
		for _, h := range s.clients.All {
			if h.Session != nil && h.Session != c && !h.Member.Role.Reads() {
				s.drop(h.Session)
			}
		}
	}
}

// carriedKeys open the writes that phones have locked while carrying them.
func (s *Server) carriedKeys() []*ecdh.PrivateKey {
	return slices.Concat(s.cfg.HandoverKeys, s.rivalKeys.private())
}
