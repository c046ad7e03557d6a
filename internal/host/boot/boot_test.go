package boot

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kardianos/service"
)

// A manager stands in for the system's, so that no test installs anything.
type manager struct {
	service.Service
	program   service.Interface
	cfg       *service.Config
	installed bool
}

func (*manager) String() string    { return "mock" }
func (*manager) Detect() bool      { return true }
func (*manager) Interactive() bool { return false }

func (m *manager) New(program service.Interface, cfg *service.Config) (service.Service, error) {
	m.program = program
	m.cfg = cfg
	return m, nil
}

func (m *manager) Install() error {
	m.installed = true
	return nil
}

func (m *manager) Run() error {
	if err := m.program.Start(m); err != nil {
		return err
	}
	return m.program.Stop(m)
}

func mock(t *testing.T) *manager {
	m := &manager{}
	systems := service.AvailableSystems()
	service.ChooseSystem(m)
	t.Cleanup(func() { service.ChooseSystem(systems...) })
	return m
}

func TestTheServiceHasItsOwnCopyOfTheProgramAndWholePaths(t *testing.T) {
	m := mock(t)
	dir := t.TempDir()
	t.Chdir(dir)
	program := filepath.Join(dir, "lib", "lifeboat")
	if err := install(Server{Dir: ".", Flags: []string{"--mirror"}}, program); err != nil {
		t.Fatal(err)
	}
	want := []string{"serve", "--data", dir, "--mirror"}
	if !m.installed || m.cfg.Executable != program || !slices.Equal(m.cfg.Arguments, want) {
		t.Errorf("installed: %v, as %+v", m.installed, m.cfg)
	}
	if info, err := os.Stat(program); err != nil || info.Size() == 0 {
		t.Errorf("the program was not copied: %v", err)
	}
}

func TestAManagerThatStopsTheServiceWaitsForItsWork(t *testing.T) {
	mock(t)
	finished := false
	err := runManaged(t.Context(), func(ctx context.Context) error {
		<-ctx.Done()
		finished = true
		return nil
	})
	if err != nil || !finished {
		t.Errorf("finished: %v, with %v", finished, err)
	}
}
