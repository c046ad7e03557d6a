//go:build unix

package story

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// rolesChange passes the lead among a server, a spare, a standby and a mirror. After each change the leader ends some
// passes and makes more, and all that there have ever been are tried at every server that is running. The site is a small
// one of its own, so that the main one's phones are not left with those addresses.
func (s *site) rolesChange() {
	d := &doors{site: &site{ctx: s.ctx, lifeboat: s.lifeboat, dir: s.path("doors"), log: s.log, random: s.random, hush: func() {}}}
	must(os.Mkdir(d.dir, 0o700))
	defer d.close()
	s.quiet()
	d.found("a", "b", "mirror", "standby")
	a, b, mirror, standby := d.servers[0], d.servers[1], d.servers[2], d.servers[3]
	waitOutCrowds(a.api.HTTP) // which all four share
	for i := range 3 {
		d.boot(d.join(a, fmt.Sprint("door-", i)))
	}
	header := client.Bearer(a.api.Token())
	header.Set("Idempotency-Key", "first")
	reply := get(a.api.Ask(d.ctx, http.MethodPost, "writes", header, `{"type":"patient","key":"P-1","kind":"note","body":{}}`))
	must(unless(reply.Code == http.StatusCreated, "the first record is not safe: %s", reply.Body))
	d.start(b, "--peer", a.api.URL)
	d.start(mirror, "--peer", a.api.URL, "--mirror")
	d.run("standby", "--data", standby.dir, "--kit", d.kit(), "--url", standby.api.URL, "--peer", a.api.URL)
	d.start(standby)
	d.blank = standby
	d.issue(a)
	d.round("the site is new", a)

	a.kill()
	d.round("the leader is killed", b)
	d.start(a)
	d.round("it comes back as the spare", b)

	must(b.cmd.Process.Signal(syscall.SIGSTOP))
	d.leads(a)
	d.endSome(a)
	must(b.cmd.Process.Signal(syscall.SIGCONT))
	d.round("the leader was frozen, and has woken", a)

	d.oldDiskLeads(a, b)

	d.wipe(a)
	d.wipe(b)
	d.start(standby)
	d.blank = nil
	d.round("both servers are destroyed, and the standby takes over", standby)

	d.start(a, "--peer", standby.api.URL)
	d.round("a blank server becomes its spare", standby)
	key := thisKey(get(standby.api.Status(d.ctx)))
	d.wipe(standby)
	d.leads(a)
	d.run("revoke", "server", "--data", a.dir, "--kit", d.kit(), key)
	d.round("the leader is stolen, and revoked", a)

	mirror.kill()
	d.wipe(a)
	d.start(mirror)
	killPhones(d.phones...)
	for _, p := range d.phones {
		p.flags = []string{"--server", mirror.api.URL}
	}
	d.boot(d.phones...)
	d.round("the mirror is made the site's server", mirror)
	s.busy()
}

// waitOutCrowds has a client wait for every answer. Its usual limits let it leave a frozen server quickly. Here no frozen
// server is asked, and hundreds of handshakes at once can take longer than that on a busy machine.
func waitOutCrowds(c *http.Client) {
	c.Timeout = patience
	c.Transport.(*http.Transport).TLSHandshakeTimeout = patience
}

// oldDiskLeads restores the leader from a backup that lacks a round's changes, with no spare to tell it of them.
func (d *doors) oldDiskLeads(leader, spare *server) {
	d.blank.kill() // or it would take over
	spare.kill()
	leader.kill()
	copyFolder(leader.dir, d.path("backup"))
	backedUp := len(d.passes)
	d.start(leader)
	d.round("the leader is restarted, with its spare off", leader)

	killPhones(d.phones...)
	leader.kill()
	d.start(spare)
	d.fault(record.Fault{What: "a spare that was off starts alone"})
	d.together(func(p *pass) {
		if p.kind != aSlip {
			d.knockUninformed(p, spare)
		}
	})
	spare.kill()

	copyFolder(d.path("backup"), leader.dir)
	d.lostWith(leader, backedUp)
	d.start(leader)
	d.boot(d.phones...)
	d.leads(leader)
	d.start(spare)
	d.round("the leader is restored from an old backup", leader)
}

// round follows a change of role.
func (d *doors) round(change string, leader *server) {
	d.fault(record.Fault{What: "change of role: " + change})
	d.leads(leader)
	d.endSome(leader)
	d.informAll(leader)
	d.issue(leader)
	d.useSlip(leader)
	d.informAll(leader)
	var servers sync.WaitGroup
	for _, v := range d.running() {
		servers.Go(func() {
			d.together(func(p *pass) {
				switch {
				case p.kind == aSlip && !p.holdsAt(leader):
					d.presentInVain(p, v, v == leader)
				case p.kind == aSlip: // its turn is still to come
				case v == d.blank:
					d.knockUninformed(p, v)
				default:
					d.knock(p, v, v == leader)
				}
			})
		})
	}
	servers.Wait()
}

// leads waits until a server has heard every phone, and three of them hold all its acts.
func (d *doors) leads(v *server) {
	must(d.awaitFolder(v.dir, func(status client.Status) bool { return status.State == record.Whole && nothingPending(status) }))
}

// informAll waits for the spares and the mirror to honour a new token, and so to have all that the leader did before it.
func (d *doors) informAll(leader *server) {
	token := d.run("token", "--data", leader.dir, "--name", "newest")
	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	for _, v := range d.running() {
		if v != d.blank {
			v.token.Store(token)
			_, err := client.Await(ctx, []*client.API{v.api}, answering)
			d.expect(7, "a spare learns the leader's tokens", err)
		}
	}
	d.leads(leader)
}

func (d *doors) start(v *server, flags ...string) {
	v.cmd = d.listen(v.dir, v.address, append(flags, "--kit", d.kit())...)
}

func (d *doors) wipe(v *server) {
	d.destroy(v)
	d.lostWith(v, 0)
}

func (d *doors) running() []*server {
	return slices.DeleteFunc(slices.Clone(d.servers), func(v *server) bool { return v.cmd == nil })
}
