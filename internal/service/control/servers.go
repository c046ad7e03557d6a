package control

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const (
	revokeServerCommand command[revokeServerArgs, struct{}] = "/revoke-server"
	nameServerCommand   command[nameServerArgs, struct{}]   = "/name-server"
)

// ShortKey is how many hex digits of a server's key are enough to name it.
const ShortKey = 8

const longestServerName = 64

// NewFor is how long a server is announced as new, unless an operator names it.
const NewFor = 3 * 24 * time.Hour

// A KnownServer is one that the site has ever had: it has opened a term, copied another, or been a standby.
type KnownServer struct {
	Key      string    `json:"key"`            // in hex
	Name     string    `json:"name,omitempty"` // an operator gave it, and so vouched that it is the site's
	LastTerm string    `json:"last_term"`      // empty if it has never stamped
	This     bool      `json:"this"`           // it is the one that answers
	Revoked  bool      `json:"revoked"`
	Copying  bool      `json:"copying"`        // it is connected now, as a spare or a mirror
	Since    time.Time `json:"since,omitzero"` // when it was first seen
	// New is set for a while for one that has appeared since this one first led, unless it is named or revoked.
	New bool `json:"new"`
	// Machine is what it calls itself, which proves nothing.
	Machine string `json:"machine,omitempty"`
	Kind    string `json:"kind"` // the last part that it is known to have had

	key trust.Key
}

// The kinds of server.
const (
	kindServer  = "server" // it has stamped
	kindSpare   = "spare"
	kindMirror  = "mirror"
	kindStandby = "standby"
)

// Label is what operators are shown. The key's start tells apart two that call themselves the same.
func (k KnownServer) Label() string {
	if k.Name != "" {
		return fmt.Sprintf("%s (%s)", k.Name, k.Key[:ShortKey])
	}
	if k.Machine != "" {
		return fmt.Sprintf("%s on %s (%s)", k.Kind, k.Machine, k.Key[:ShortKey])
	}
	return fmt.Sprintf("%s (%s)", k.Kind, k.Key[:ShortKey])
}

func kindOf(members *roster.Roster, k KnownServer) string {
	switch {
	case k.LastTerm != "":
		return kindServer
	case members.Setting(roster.SettingIsMirror+k.Key) != "":
		return kindMirror
	case slices.ContainsFunc(members.Acts(), func(a roster.Act) bool { return a.Change.Standby != nil && a.Change.Standby.Key == k.key }):
		return kindStandby
	}
	return kindSpare
}

// knownServers lists them in the order of their last terms, and then those that have never stamped.
func knownServers(s *server.Server) (known []KnownServer) {
	members := s.Roster()
	lastTerms := map[trust.Key]event.Term{}
	seen := slices.Clone(members.Servers())
	var firstLed int64
	for _, log := range members.Vector() {
		key, _ := members.ServerOf(log.Term)
		if !members.KnowsServer(key) && lastTerms[key] == 0 { // a revocation has voided all its records
			seen = append(seen, roster.Sighting{Key: key})
		}
		if key == s.Key() && lastTerms[key] == 0 {
			firstLed = members.OpenedBy(log.Term) / 1000
		}
		lastTerms[key] = log.Term
	}
	// A server that took over knows of its predecessors and their spares from the roster. They are no news, whatever
	// their clocks said.
	inherited := map[trust.Key]bool{}
	for _, sighting := range seen {
		if lastTerms[s.Key()] != 0 && sighting.Key == s.Key() {
			break
		}
		inherited[sighting.Key] = true
	}
	rank := func(key trust.Key) event.Term { return cmp.Or(lastTerms[key], members.Highest()+1) }
	slices.SortStableFunc(seen, func(a, b roster.Sighting) int { return cmp.Compare(rank(a.Key), rank(b.Key)) })
	for _, sighting := range seen {
		key := sighting.Key
		own := key == s.Key()
		k := KnownServer{Key: hex.EncodeToString(key[:]), This: own, Revoked: members.ServerRevoked(key), Copying: !own && s.CopiedBy(key)}
		k.Name = members.Setting(roster.SettingServerName + k.Key)
		if term := lastTerms[key]; term != 0 {
			k.LastTerm = term.String()
		}
		if sighting.Time != 0 {
			k.Since = time.Unix(sighting.Time, 0).UTC()
			k.New = !own && !inherited[key] && sighting.Time >= firstLed && k.Name == "" && !k.Revoked && s.Time().Sub(k.Since) < NewFor
		}
		k.key, k.Machine = key, members.Setting(roster.SettingMachine+k.Key)
		k.Kind = kindOf(members, k)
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
	key, err := serverKey(s, named)
	if err != nil {
		return err
	}
	return s.RevokeServer(root, key)
}

// serverKey reads a server's name or label, or its key in hex: whole, or the start of a known server's.
func serverKey(s *server.Server, named string) (trust.Key, error) {
	var matches []string
	for _, known := range knownServers(s) {
		if len(named) >= ShortKey && strings.HasPrefix(known.Key, strings.ToLower(named)) || named != "" && named == known.Name || named == known.Label() {
			matches = append(matches, known.Key)
		}
	}
	text := named
	switch {
	case len(matches) == 1:
		text = matches[0]
	case len(matches) > 1: // a thief can make a key that starts like another's
		return trust.Key{}, fmt.Errorf("the keys of %d servers start with %q; give the whole of one, from `lifeboat status --json`", len(matches), named)
	}
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != len(trust.Key{}) {
		return trust.Key{}, fmt.Errorf("no server has the key %q; `lifeboat status` lists them", named)
	}
	return trust.Key(key), nil
}

type nameServerArgs struct{ Key, Name string }

// NameServer gives a server a name, which says that it is the site's own. An empty name takes that back.
func (c *Client) NameServer(ctx context.Context, key, name string) error {
	_, err := nameServerCommand.call(ctx, c, nameServerArgs{key, name})
	return err
}

func (h handlers) nameServer(ctx context.Context, args nameServerArgs) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return NameServerOn(s, args.Key, args.Name) })
}

// NameServerOn is Client.NameServer for a server in this process.
func NameServerOn(s *server.Server, named, name string) error {
	key, err := serverKey(s, named)
	name = strings.TrimSpace(name)
	switch {
	case err != nil:
		return err
	case !s.Roster().KnowsServer(key):
		return fmt.Errorf("no server has the key %q; `lifeboat status` lists them", named)
	case len(name) > longestServerName || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("a server's name is plain text on one line, of at most %d bytes", longestServerName)
	}
	return s.Set(roster.SettingServerName+hex.EncodeToString(key[:]), name)
}
