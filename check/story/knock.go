//go:build unix

package story

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// A request is one thing to ask with a token or a sign-in. None changes anything.
type request struct {
	method, path, body string
	operators          bool // only they may
	guarded            bool // it shows a record, or is an operator's act
	granted            int  // the leader's answer to one who may
}

var requests = []request{
	{http.MethodGet, "session", "", false, false, http.StatusOK},
	{http.MethodGet, "export?partial", "", false, true, http.StatusOK},
	{http.MethodGet, "charts/patient/P-1?partial", "", false, true, http.StatusOK},
	{http.MethodGet, "reviews", "", true, true, http.StatusOK},
	{http.MethodPost, "revocations", `{"phone":"nobody"}`, true, true, http.StatusUnprocessableEntity},
}

// knock tries a token or a sign-in at a server that has the leader's roster.
func (d *doors) knock(p *pass, v *server, leads bool) {
	if leads && p.holdsAt(v) { // a server makes only a few exports at once, and rightly turns away a crowd
		d.exporting.Lock()
		defer d.exporting.Unlock()
	}
	for _, r := range requests {
		code, said := d.ask(p, v, r)
		switch {
		case !p.holdsAt(v):
			d.expect(7, "no server honours a "+p.kind+" that has ended, or is another's", unless(code == http.StatusUnauthorized, "%s", said))
		case r.operators && p.role != "operator":
			d.expect(7, "no server lets a token exceed its role", unless(code == http.StatusForbidden, "%s", said))
		default:
			sentOn := !leads && r.guarded && code == http.StatusServiceUnavailable
			d.expect(7, "a live "+p.kind+" is honoured in every role", unless(code == r.granted || sentOn, "%s", said))
		}
	}
}

// knockUninformed tries one at a standby, or at an old disk that no phone has reached. Neither can know what has ended.
func (d *doors) knockUninformed(p *pass, v *server) {
	for _, r := range requests {
		if r.guarded && !p.holdsAt(v) {
			code, said := d.ask(p, v, r)
			refused := code == http.StatusUnauthorized || code == http.StatusForbidden || code == http.StatusServiceUnavailable
			d.expect(7, "a server that no phone has reached gives nothing for a "+p.kind+" that has ended", unless(refused, "%s", said))
		}
	}
}

func (d *doors) ask(p *pass, v *server, r request) (code int, said string) {
	reply, err := v.api.Ask(d.ctx, r.method, r.path, p.header, r.body)
	return reply.Code, fmt.Sprintf("%s: %s %s with %v gave %d %.120s, %v", v.dir, r.method, r.path, p, reply.Code, reply.Body, err)
}

// present has a new phone take a slip to a server, and gives the phone.
func (d *doors) present(p *pass, v *server, wait time.Duration) (*phone, error) {
	joiner := d.newPhone(p.name+"-"+rand.Text(), p.name)
	link := strings.ReplaceAll(p.link, p.home.address, v.address)
	_, err := d.lifeboat.Run("phone", "join", "--data", joiner.dir, "--wait", wait.String(), link)
	return joiner, err
}

// presentInVain tries a slip that the leader must refuse. Any other server sends the phone on to the leader, or has it wait.
func (d *doors) presentInVain(p *pass, v *server, leads bool) {
	wait := 4 * time.Second
	if leads {
		wait = patience
	}
	_, err := d.present(p, v, wait)
	refused := err != nil && (!leads || strings.Contains(err.Error(), "invitation"))
	d.expect(7, "no server enrols a phone for a slip that has ended, or is another's", unless(refused, "%s: %v gave %v", v.dir, p, err))
}

// useSlip enrols a phone with the oldest slip that the leader should honour.
func (d *doors) useSlip(leader *server) {
	p := d.slipsOf(leader)[0]
	joiner, err := d.present(p, leader, patience)
	d.expect(7, "a live slip works whenever its server leads", err)
	p.ended = "used"
	if err == nil {
		d.phones = append(d.phones, joiner)
		d.boot(joiner)
	}
}

// together runs try on every pass, some dozens at a time.
func (d *doors) together(try func(*pass)) {
	for passes := range slices.Chunk(d.passes, 64) {
		var group sync.WaitGroup
		for _, p := range passes {
			group.Go(func() { try(p) })
		}
		group.Wait()
	}
}
