package control

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const revokeServerCommand command[revokeServerArgs, struct{}] = "/revoke-server"

// ShortKey is how many hex digits of a server's key are enough to name it.
const ShortKey = 8

// NewFor is how long a server is announced as new. Nobody can end that sooner, since a thief with the kit could too.
const NewFor = 3 * 24 * time.Hour

// A KnownServer is one that the site has ever had: it has opened a term, copied another, or been a standby.
type KnownServer struct {
	Key      string    `json:"key"`       // in hex
	LastTerm string    `json:"last_term"` // empty if it has never stamped
	This     bool      `json:"this"`      // it is the one that answers
	Revoked  bool      `json:"revoked"`
	Copying  bool      `json:"copying"`        // it is connected now, as a spare or a mirror
	Since    time.Time `json:"since,omitzero"` // when it was first seen
	// New is set for a while for any but the site's first server and this one, unless it is revoked.
	New bool `json:"new"`
}

// knownServers lists them in the order of their last terms, and then those that have never stamped.
func knownServers(s *server.Server) (known []KnownServer) {
	members := s.Roster()
	lastTerms := map[trust.Key]event.Term{}
	seen := slices.Clone(members.Servers())
	for _, log := range members.Vector() {
		key, _ := members.ServerOf(log.Term)
		if !members.KnowsServer(key) && lastTerms[key] == 0 { // a revocation has voided all its records
			seen = append(seen, roster.Sighting{Key: key})
		}
		lastTerms[key] = log.Term
	}
	var first trust.Key
	if len(seen) > 0 {
		first = seen[0].Key
	}
	rank := func(key trust.Key) event.Term { return cmp.Or(lastTerms[key], members.Highest()+1) }
	slices.SortStableFunc(seen, func(a, b roster.Sighting) int { return cmp.Compare(rank(a.Key), rank(b.Key)) })
	for _, sighting := range seen {
		key := sighting.Key
		own := key == s.Key()
		k := KnownServer{Key: hex.EncodeToString(key[:]), This: own, Revoked: members.ServerRevoked(key), Copying: !own && s.CopiedBy(key)}
		if term := lastTerms[key]; term != 0 {
			k.LastTerm = term.String()
		}
		if sighting.Time != 0 {
			k.Since = time.Unix(sighting.Time, 0).UTC()
			k.New = !own && key != first && !k.Revoked && s.Time().Sub(k.Since) < NewFor
		}
		known = append(known, k)
	}
	return known
}

type revokeServerArgs struct {
	Root trust.Secret
	Key  string
}

// RevokeServer shuts out the server with the given key, in hex: whole, or the start of a known server's.
func (c *Client) RevokeServer(ctx context.Context, root trust.Secret, key string) error {
	// The root secret goes only to a port that has just proved to be the server's.
	if _, err := c.Role(ctx); err != nil {
		return err
	}
	_, err := revokeServerCommand.call(ctx, c, revokeServerArgs{root, key})
	return err
}

func (h handlers) revokeServer(ctx context.Context, args revokeServerArgs) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return RevokeServerOn(s, args.Root, args.Key) })
}

// RevokeServerOn is Client.RevokeServer for a server in this process.
func RevokeServerOn(s *server.Server, root trust.Secret, named string) error {
	named = strings.ToLower(named)
	var matches []string
	for _, known := range knownServers(s) {
		if len(named) >= ShortKey && strings.HasPrefix(known.Key, named) {
			matches = append(matches, known.Key)
		}
	}
	text := named
	switch {
	case len(matches) == 1:
		text = matches[0]
	case len(matches) > 1: // a thief can make a key that starts like another's
		return fmt.Errorf("the keys of %d servers start with %q; give the whole of one, from `lifeboat status --json`", len(matches), named)
	}
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != len(trust.Key{}) {
		return fmt.Errorf("no server has the key %q; `lifeboat status` lists them", named)
	}
	return s.RevokeServer(root, trust.Key(key))
}
