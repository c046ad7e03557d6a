package control

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/trust"
)

const revokeServerCommand command[revokeServerArgs, struct{}] = "/revoke-server"

// ShortKey is how many hex digits of a server's key are enough to name it.
const ShortKey = 8

// A KnownServer is one that has opened a term.
type KnownServer struct {
	Key      string `json:"key"` // in hex
	LastTerm string `json:"last_term"`
	This     bool   `json:"this"` // it is the one that is stamping here
	Revoked  bool   `json:"revoked"`
}

func knownServers(s *server.Server) (known []KnownServer) {
	own, _ := s.Roster().ServerOf(s.Term())
	for _, log := range s.Roster().Vector() {
		key, _ := s.Roster().ServerOf(log.Term)
		k := KnownServer{Key: hex.EncodeToString(key[:]), LastTerm: log.Term.String(), This: key == own, Revoked: s.Roster().ServerRevoked(key)}
		known = append(slices.DeleteFunc(known, func(earlier KnownServer) bool { return earlier.Key == k.Key }), k)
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
	_, err := revokeServerCommand.call(ctx, c, revokeServerArgs{root, strings.ToLower(key)})
	return err
}

func (h handlers) revokeServer(ctx context.Context, args revokeServerArgs) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error {
		text := args.Key
		var keys []string
		for _, known := range knownServers(s) {
			keys = append(keys, known.Key)
		}
		for _, standby := range s.Standbys() {
			keys = append(keys, standby.Key)
		}
		for _, known := range keys {
			if len(args.Key) >= ShortKey && strings.HasPrefix(known, args.Key) {
				text = known
			}
		}
		key, err := hex.DecodeString(text)
		if err != nil || len(key) != len(trust.Key{}) {
			return fmt.Errorf("no server has the key %q; `lifeboat status` lists them", args.Key)
		}
		return s.RevokeServer(args.Root, trust.Key(key))
	})
}
