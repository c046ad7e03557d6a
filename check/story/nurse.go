//go:build unix

package story

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// sharedPatient is the one whose chart every nurse has open.
var sharedPatient = client.Patient("P-shared")

// A nurse has the app on a phone of the first ward.
type nurse struct {
	*client.App
	who, name, dir string
	stay           string // the patient's; the app would add it to a body that had none, which would then differ from what was sent
	cmd            *exec.Cmd
	screen         atomic.Pointer[record.Screen] // the latest
	hush           func()                        // ends her reading and writing
}

func (s *site) enrolNurse(name string) *nurse {
	n := &nurse{who: name, name: name, dir: s.path(name)}
	s.startApp(n)
	must(n.Join(s.ctx, s.run("invite", "--data", s.servers[0].dir, "--name", name, "--ward", Wards[0])))
	return n
}

func (s *site) startApp(n *nurse) {
	n.cmd = s.command("phone", "app", "--data", n.dir, "--sync", syncPeriod.String())
	n.App = get(client.StartApp(n.cmd, s.log, n.who, n.name))
	s.started = append(s.started, n.cmd)
}

// attend has a nurse watch the shared chart, and record a dose on it every 3 s. Three nurses then take over eight minutes
// to reach the 512 doses that a hub keeps of one chart.
func (s *site) attend(n *nurse) {
	n.hush = background(s.ctx, func(ctx context.Context) {
		var both sync.WaitGroup
		both.Go(func() {
			client.Repeat(ctx, 1.0/3, func() {
				body := fmt.Sprintf(`{"dose":"%d mg","drug":"paracetamol","order":"none","stay":%q}`, time.Now().UnixMicro()%1000+1, n.stay)
				_, _ = n.Send(ctx, client.NewWrite(sharedPatient, "drug_dose", body)) // her app may have been killed
			})
		})
		client.Repeat(ctx, 5, func() {
			if screen, err := n.Look(ctx, sharedPatient); err == nil {
				n.screen.Store(&screen)
			}
		})
		both.Wait()
	})
}

func (n *nurse) kill() {
	kill(n.cmd)
	n.hush()
}

// sees waits until a new screen of hers is as wanted.
func (n *nurse) sees(wanted func(record.Screen) bool) error {
	n.screen.Store(nil)
	var last record.Screen
	for began := time.Now(); time.Since(began) < patience; time.Sleep(50 * time.Millisecond) {
		if screen := n.screen.Load(); screen != nil {
			if last = *screen; wanted(last) {
				return nil
			}
		}
	}
	return fmt.Errorf("%s shows %d records, plainly due: %v, doubt: %q, unheard: %v", n.who, len(last.IDs), last.PlainlyDue, last.Doubt, last.Unheard)
}
