package fleet_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/harness/drill/fleet"
	"lifeboat/internal/harness/drill/fleet/plan"
)

const machines = 4

// freePorts finds two neighbouring ports, below those that the system hands out by itself, and apart from those of
// other packages' tests, which run at the same time.
func freePorts(t *testing.T) int {
	t.Helper()
	free := func(port int) bool {
		l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
		return err == nil && l.Close() == nil
	}
	port := 18_000 + 2*(os.Getpid()%900)
	for !free(port) || !free(port+1) {
		port += 2
	}
	return port
}

// play runs every share over loopback, and returns the results as their files have them.
func play(t *testing.T, p *plan.Plan) []*fleet.Result {
	t.Helper()
	program := filepath.Join(t.TempDir(), "lifeboat")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", program, "lifeboat/cmd/lifeboat").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	results, start, port := make([]*fleet.Result, machines), time.Now(), freePorts(t)
	var shares errgroup.Group
	for m := range machines {
		share := &fleet.Share{
			Plan: p, Hosts: slices.Repeat([]string{"127.0.0.1"}, machines), Machine: m, Start: start, Port: port,
			Program: program, Dir: t.TempDir(), Progress: t.Output(),
		}
		file := filepath.Join(t.TempDir(), "result.json.gz")
		shares.Go(func() error {
			result, err := share.Run(t.Context())
			if err == nil {
				err = result.Save(file)
			}
			if err == nil {
				results[m], err = fleet.LoadResult(file)
			}
			return err
		})
	}
	if err := shares.Wait(); err != nil {
		t.Fatal(err)
	}
	return results
}

func TestSharesOverLoopback(t *testing.T) {
	p, err := plan.Load("testdata/plan.json")
	if err != nil {
		t.Fatal(err)
	}
	results := play(t, p)
	merge := func(results ...*fleet.Result) *fleet.Report {
		report, err := fleet.Merge(p, results)
		if err != nil {
			t.Fatal(err)
		}
		return report
	}
	r := merge(results...)
	if !r.OK() || r.Sites != 2 || r.PhonesLost != 2 || r.Matched < 3000 || r.Matched != r.Recovered || r.States["whole"] > 0 {
		t.Fatalf("the whole fleet:\n%s", r)
	}
	if r := merge(results[1:]...); !r.OK() || r.MachinesSilent != 1 || r.PhonesLost <= 2 {
		t.Errorf("without a machine that had only a first server and phones:\n%s", r)
	}
	if r := merge(results[:3]...); r.OK() || r.SitesUnjudged != 1 {
		t.Errorf("without a machine that had a last server:\n%s", r)
	}
	results[2].Crews[0].Waiting, results[2].Crews[0].Stragglers = 5, []fleet.Straggler{{Phone: 1, Stamped: 9}, {Phone: 3, Local: 99}}
	if r := merge(results...); r.PhonesWaiting < 5 || r.Stragglers[0].Local != 99 {
		t.Errorf("with phones that were still waiting:\n%s", r)
	}
	if _, err := fleet.Merge(p, append(results, results[0])); err == nil {
		t.Error("a result was counted twice")
	}
	results[1].Servers[0].State = "whole"
	if r := merge(results...); r.FalseClaims == 0 {
		t.Errorf("with a server that says whole, though a phone is lost:\n%s", r)
	}
}
