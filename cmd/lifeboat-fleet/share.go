package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/harness/drill/fleet"
	"lifeboat/internal/harness/drill/fleet/plan"
)

type shareOptions struct {
	fleet.Share
	hosts, out string
	start      int64
}

func newShareCommand() *cobra.Command {
	var o shareOptions
	cmd := &cobra.Command{
		Use:   "share PLAN.json",
		Short: "Play this machine's part of a fleet",
		Long: "Play this machine's part of a fleet, and write its result. Every machine is given the same plan, hosts and start.\n" +
			"After a power cut, run the same command again. The sites' keys follow from the seed, so use a private network.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	flags := cmd.Flags()
	flags.StringVar(&o.hosts, "hosts", "", "a `FILE` with each machine's name or address, one to a line")
	flags.IntVar(&o.Machine, "machine", 0, "this machine's line in that file, from 0")
	flags.Int64Var(&o.start, "start", 0, "when the fleet starts, in Unix `SECONDS`")
	flags.StringVar(&o.Dir, "data", "", "the `DIR` for the disks of this machine's servers and phones")
	flags.StringVar(&o.out, "out", "", "the `FILE` for the result")
	flags.StringVar(&o.Profiles, "profiles", "", "write CPU profiles of the dedicated servers to `DIR`")
	flags.IntVar(&o.Port, "port", 7000, "the first site's port; each site takes the next")
	flags.StringVar(&o.Listen, "listen", "", "the `ADDRESS` to listen on, if not this machine's line of the hosts")
	flags.StringVar(&o.Program, "program", "", "the lifeboat `FILE` that runs the servers (default: the one beside this program)")
	for _, name := range []string{"hosts", "machine", "start", "data", "out"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

func (o *shareOptions) run(cmd *cobra.Command, path string) error {
	hosts, errHosts := os.ReadFile(o.hosts)
	program, errProgram := findProgram(o.Program)
	p, errPlan := plan.Load(path)
	if err := errors.Join(errHosts, errProgram, errPlan); err != nil {
		return err
	}
	o.Plan = p
	o.Hosts = strings.Fields(string(hosts))
	o.Start = time.Unix(o.start, 0)
	o.Progress = cmd.ErrOrStderr()
	o.Program = program
	result, err := o.Run(cmd.Context())
	if err != nil {
		return err
	}
	return result.Save(o.out)
}

// findProgram returns the lifeboat binary that is to run the servers.
func findProgram(given string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	program, err := exec.LookPath(cmp.Or(given, filepath.Join(filepath.Dir(self), "lifeboat")))
	if err != nil {
		return "", fmt.Errorf("put lifeboat beside lifeboat-fleet, or give --program: %w", err)
	}
	return filepath.Abs(program)
}
