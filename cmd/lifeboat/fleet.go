package main

import (
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/harness/drill/fleet"
	"lifeboat/internal/harness/drill/fleet/plan"
)

func newFleetCommand() *cobra.Command {
	return group("fleet", "Drill many sites at once, across many machines", newFleetShareCommand(), newFleetMergeCommand())
}

type shareOptions struct {
	fleet.Share
	hosts, out string
	start      int64
}

func newFleetShareCommand() *cobra.Command {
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
	for _, name := range []string{"hosts", "machine", "start", "data", "out"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

func (o *shareOptions) run(cmd *cobra.Command, path string) error {
	hosts, errHosts := os.ReadFile(o.hosts)
	program, errProgram := os.Executable()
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

func newFleetMergeCommand() *cobra.Command {
	var options drillOptions
	cmd := &cobra.Command{
		Use:   "merge PLAN.json RESULT...",
		Short: "Judge a fleet from its machines' results",
		Long:  "Judge a fleet from its machines' results. It exits 0 only if every site was judged, and every promise held.",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := mergeFleet(args[0], args[1:])
			if err != nil {
				return err
			}
			return options.print(cmd, report)
		},
	}
	cmd.Flags().BoolVar(&options.json, "json", false, "print the report as JSON")
	return cmd
}

func mergeFleet(planPath string, paths []string) (*fleet.Report, error) {
	p, err := plan.Load(planPath)
	results := make([]*fleet.Result, len(paths))
	for i := 0; i < len(paths) && err == nil; i++ {
		results[i], err = fleet.LoadResult(paths[i])
	}
	if err != nil {
		return nil, err
	}
	return fleet.Merge(p, results)
}
