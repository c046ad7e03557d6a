package main

import (
	"github.com/spf13/cobra"

	"lifeboat/internal/harness/drill"
	"lifeboat/internal/harness/drill/fleet"
	"lifeboat/internal/harness/drill/fleet/plan"
)

func newMergeCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "merge PLAN.json RESULT...",
		Short: "Judge a fleet from its machines' results",
		Long:  "Judge a fleet from its machines' results. It exits 0 only if every site was judged, and every promise held.",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := merge(args[0], args[1:])
			if err != nil {
				return err
			}
			return drill.Print(report, asJSON, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	return cmd
}

func merge(planPath string, paths []string) (*fleet.Report, error) {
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
