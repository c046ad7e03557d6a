package stage

import (
	"context"
	"errors"
	"os"
	"sync"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
)

// errNoTerm puts off an invitation. A server that has no term may have no roster yet, and so know no phone's name.
var errNoTerm = errors.New("the server has not opened a term")

// joining is the lines that fell due while a phone waited for its invitation. Its carer enters them once it has one.
type joining struct {
	mu      sync.Mutex
	waiting bool
	lines   []workload.Event
}

// join enrols a new or wiped phone, as soon as some server will invite it.
func join(p *Phone, _ scenario.Step) error {
	if p.state().present {
		return nil
	}
	p.joining.mu.Lock()
	p.joining.waiting = true
	p.joining.mu.Unlock()
	p.stage.operate("inviting "+scenario.PhoneName(p.N), p, func(ctx context.Context, server *Server) error {
		p.disk.Lock()
		defer p.disk.Unlock()
		if p.state().present { // it has been given an image meanwhile
			return nil
		}
		err := p.enrol(ctx, server)
		if err == nil {
			p.endJoining()
		}
		return err
	})
	return nil
}

// enrol boots the phone on a new invitation. A name is free again once its last enrolment has been written off.
func (p *Phone) enrol(ctx context.Context, server *Server) error {
	if server.Last().Term == 0 {
		return errNoTerm
	}
	name := scenario.PhoneName(p.N)
	var errWriteOff error // this server may never have heard of that enrolment, and then the name is free
	if state := p.state(); state.enrolled || state.invited {
		p.change(func() { p.writtenOff = true })
		errWriteOff = server.WriteOffPhone(ctx, name, true)
	}
	link, err := server.Invite(ctx, name, p.ward, false)
	if err != nil {
		return errors.Join(errWriteOff, err)
	}
	invitation, err := wire.ParseInvitation(link)
	if err != nil {
		return err
	}
	p.change(func() { p.invited = true })
	p.keepAwake(p.stage.Clock.T() + handset.WakeS)
	return errors.Join(os.RemoveAll(p.Dir()), p.boot(&invitation))
}

// enterOrKeep gives the phone some lines, or keeps them if it is waiting to join.
func (p *Phone) enterOrKeep(lines []workload.Event, timed bool) {
	p.joining.mu.Lock()
	defer p.joining.mu.Unlock()
	if !p.joining.waiting {
		p.Enter(lines, timed)
		return
	}
	for _, line := range lines { // its wait is the invitation's, and counts in no figure
		p.stage.Site.Book.CutOff(line.Line)
		p.stage.Site.Book.Asleep(line.Line)
	}
	p.joining.lines = append(p.joining.lines, lines...)
}

// endJoining enters the lines that were kept. If the phone is still gone, they count as unwritten.
func (p *Phone) endJoining() {
	p.joining.mu.Lock()
	defer p.joining.mu.Unlock()
	if len(p.joining.lines) > 0 {
		p.Enter(p.joining.lines, false)
	}
	p.joining.waiting, p.joining.lines = false, nil
}
