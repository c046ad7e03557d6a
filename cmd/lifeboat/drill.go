package main

import (
	"errors"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"lifeboat/internal/harness/drill"
	"lifeboat/internal/harness/drill/scenario"
)

type drillOptions struct {
	drill.Options
	json, strict  bool
	seed, draw    uint64
	count, atOnce int
}

func newDrillCommand() *cobra.Command {
	var o drillOptions
	cmd := &cobra.Command{
		Use:   "drill [SCENARIO.json]",
		Short: "Start a whole site, lose its server, and check every promise",
		Long: "Start a whole site, play a history, apply faults, and judge the result against the drill's own record.\n" +
			"With no scenario it runs a small one. \n" +
			"It exits 1 if a record that was promised is lost, doubled, reordered or altered, or a claim was false.\n" +
			"The verdict also names each promised time that was missed, and what was lost for good. Those depend on this machine\n" +
			"and on the scenario, so they change the exit status only with --strict.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			// A closed terminal or pipe must not leave gigabytes behind either.
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
			defer stop()
			signal.Ignore(syscall.SIGPIPE)
			cmd.SetContext(ctx)
			result, err := o.run(cmd, args)
			if err != nil {
				return err
			}
			if err := drill.Print(result, o.json, cmd.OutOrStdout(), cmd.ErrOrStderr()); err != nil || !o.strict || result.Flawless() {
				return err
			}
			return errors.New("the drill missed a promised time, or lost a record for good")
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Events, "events", "", "a `FILE` of event lines, in place of the built-in generator")
	flags.StringVar(&o.Out, "out", "", "the `DIR` for the report, the export, the history and the servers' logs")
	flags.BoolVar(&o.json, "json", false, "print the report as JSON")
	flags.BoolVar(&o.strict, "strict", false, "exit 1 also if a promised time was missed, or a record was lost for good")
	flags.StringVar(&o.Site, "site", "", "keep the prepared site in `DIR`, and reuse it from there")
	flags.BoolVar(&o.AnyBuild, "any-build", false, "with --site: reuse a site even if another build prepared it")
	flags.Uint64Var(&o.seed, "seed", 0, "use this seed in place of the scenario's")
	flags.BoolVar(&o.ExactFloor, "exact-floor", false, "compress every line for the reference size, rather than a sample of a large history")
	flags.BoolVar(&o.Profile, "profile", false, "write a CPU profile of each rebuild to --out")
	flags.Uint64Var(&o.draw, "draw", 0, "run a fault schedule that is drawn from `SEED`")
	flags.IntVar(&o.count, "count", 1, "with --draw: how many seeds to run, counting up")
	flags.IntVar(&o.atOnce, "parallel", 2*runtime.GOMAXPROCS(0), "with --count: how many to run at once")
	cmd.MarkFlagsMutuallyExclusive("draw", "events")
	cmd.MarkFlagsMutuallyExclusive("draw", "seed")
	return cmd
}

// A drillOutcome is a report or a series.
type drillOutcome interface {
	drill.Outcome
	Flawless() bool
}

func (o *drillOptions) run(cmd *cobra.Command, args []string) (result drillOutcome, err error) {
	o.Program, err = os.Executable()
	if err != nil {
		return nil, err
	}
	drill.PaceCollector()
	o.Progress = cmd.ErrOrStderr()
	switch drawn := cmd.Flags().Changed("draw"); {
	case drawn && len(args) > 0:
		return nil, errors.New("give a scenario or --draw, not both")
	case o.count < 1 || o.atOnce < 1 || o.count > 1 && !drawn:
		return nil, errors.New("--count and --parallel go with --draw, and are at least 1")
	case o.AnyBuild && o.Site == "":
		return nil, errors.New("--any-build goes with --site")
	case o.count > 1:
		return drill.RunSeries(cmd.Context(), o.Options, o.draw, o.count, o.atOnce, o.Progress)
	case drawn:
		o.Scenario = scenario.Draw(o.draw)
	case len(args) > 0:
		o.Scenario, err = scenario.Load(args[0])
		if err != nil {
			return nil, err
		}
	}
	if cmd.Flags().Changed("seed") {
		o.Seed = &o.seed
	}
	return drill.Run(cmd.Context(), o.Options)
}
