//go:build unix

package story

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"lifeboat/check/client"
)

// The kinds of pass.
const (
	aToken  = "token"
	aSignIn = "sign-in"
	aSlip   = "slip"
)

// A pass is one way into the site, and what has become of it.
type pass struct {
	kind, name string
	role       string      // of a token or a sign-in
	header     http.Header // that presents one of those
	link       string      // of a slip
	home       *server     // that made it
	ended      string      // how; empty while it is live
}

func (p *pass) String() string {
	return fmt.Sprintf("the %s %s from %s (ended: %q)", p.kind, p.name, filepath.Base(p.home.dir), p.ended)
}

// holdsAt reports whether a server should honour the pass. Only tokens travel with the site.
func (p *pass) holdsAt(v *server) bool { return p.ended == "" && (p.kind == aToken || p.home == v) }

// doors is a site, and every pass that it has ever given out.
type doors struct {
	*site
	passes []*pass
	blank  *server // the standby, until it takes over

	exporting sync.Mutex // held while a live pass is tried at the leader
}

func (d *doors) add(kind string, home *server) *pass {
	p := &pass{kind: kind, name: fmt.Sprint(kind, "-", len(d.passes)), home: home}
	d.passes = append(d.passes, p)
	return p
}

func (d *doors) live(kind string) []*pass {
	return slices.DeleteFunc(slices.Clone(d.passes), func(p *pass) bool { return p.kind != kind || p.ended != "" })
}

// issue makes tokens and slips at the leader, and sign-ins at every server that is running.
func (d *doors) issue(leader *server) {
	for _, role := range []string{"read", "operator", "operator"} {
		p := d.add(aToken, leader)
		p.role = role
		p.header = client.Bearer(d.run("token", "--data", leader.dir, "--name", p.name, "--role", role))
	}
	for range 4 {
		p := d.add(aSlip, leader)
		p.link = d.run("invite", "--data", leader.dir, "--name", p.name)
		must(unless(strings.Contains(p.link, leader.address), "the link %s cannot be aimed at another server", p.link))
	}
	for _, v := range d.running() {
		d.signIn(v)
		d.signOut(d.signIn(v))
		d.age(d.signIn(v))
	}
}

func (d *doors) signIn(v *server) *pass {
	body := get(json.Marshal(map[string]string{"kit": string(get(os.ReadFile(d.kit())))}))
	reply := get(v.api.Ask(d.ctx, http.MethodPost, "session", nil, string(body)))
	cookie, err := http.ParseSetCookie(reply.Header.Get("Set-Cookie"))
	must(unless(err == nil, "%s did not take the kit: %d %s", v.dir, reply.Code, reply.Body))
	p := d.add(aSignIn, v)
	p.role = "operator"
	p.header = http.Header{"Cookie": {cookie.Name + "=" + cookie.Value}}
	return p
}

func (d *doors) signOut(p *pass) {
	get(p.home.api.Ask(d.ctx, http.MethodDelete, "session", p.header, ""))
	p.ended = "signed out"
}

// age stands in for a week's wait, by dating a sign-in's file back.
func (d *doors) age(p *pass) {
	secret := get(http.ParseCookie(p.header.Get("Cookie")))[0].Value
	file := filepath.Join(p.home.dir, "tokens", fmt.Sprintf("%x.json", sha256.Sum256([]byte(secret))))
	then := time.Now().Add(-7*24*time.Hour - time.Minute)
	text := regexp.MustCompile(`"made":"[^"]*"`).ReplaceAll(get(os.ReadFile(file)), fmt.Appendf(nil, `"made":%q`, then.Format(time.RFC3339)))
	must(os.WriteFile(file, text, 0o600))
	must(os.Chtimes(file, then, then))
	p.ended = "expired"
}

// endSome has the leader end a token, some slips of each server's, and now and then every sign-in.
func (d *doors) endSome(leader *server) {
	end := func(passes []*pass, how string, args ...string) string {
		out, err := d.lifeboat.Run(append(args, "--data", leader.dir)...)
		d.expect(7, "the leader can end any token, slip or sign-in", err)
		for _, p := range passes {
			p.ended = how
		}
		return out
	}
	token := d.drawOne(d.live(aToken))
	end([]*pass{token}, "revoked", "token", "--revoke", token.name)
	if d.random.IntN(2) == 0 {
		end(d.live(aSignIn), "every console was signed out", "token", "--revoke", "console")
	}
	if own := d.slipsOf(leader); len(own) > 0 { // another server's can only be made again
		slip := d.drawOne(own)
		end([]*pass{slip}, "cancelled", "invite", "--cancel", slip.name)
	}
	for _, v := range d.servers {
		if theirs := d.slipsOf(v); len(theirs) > 0 {
			slip := d.drawOne(theirs)
			again := d.add(aSlip, leader)
			again.name = slip.name
			again.link = end([]*pass{slip}, "made again", "invite", "--name", slip.name)
		}
	}
}

func (d *doors) slipsOf(v *server) []*pass {
	return slices.DeleteFunc(d.live(aSlip), func(p *pass) bool { return p.home != v })
}

func (d *doors) drawOne(passes []*pass) *pass { return passes[d.random.IntN(len(passes))] }

// lostWith notes that a server's disk has lost what only it knew of, from the nth pass on.
func (d *doors) lostWith(v *server, n int) {
	for _, p := range d.passes[n:] {
		if p.home == v && p.kind != aToken && p.ended == "" {
			p.ended = "lost with its disk"
		}
	}
}
