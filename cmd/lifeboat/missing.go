package main

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/control"
	"lifeboat/internal/server"
)

// holesShown is how many of one chart's missing entries are printed as text.
const holesShown = 5

func newMissingCommand() *cobra.Command {
	var dir string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "missing --data DIR",
		Short: "List the gaps, and the phones to go and find",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				missing, err := c.Missing(ctx)
				switch {
				case err != nil:
					return err
				case asJSON:
					return printJSON(cmd.OutOrStdout(), missing)
				}
				return printMissing(cmd.OutOrStdout(), missing)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object, with every missing entry")
	return cmd
}

func printMissing(w io.Writer, m server.Missing) error {
	t := newTable(w)
	t.row("%s", control.Describe(m.Standing))
	if m.Missing == 0 {
		t.row("Nothing is known to be missing.")
	}
	if len(m.Find) > 0 {
		t.row("\nPhones to find\tward\tlast contact\tcharts it would complete\tmight complete")
	}
	for _, p := range m.Find {
		t.row("  %s\t%s\t%s\t%d\t%d", p.Name, cmp.Or(p.Ward, "-"), localTime(p.LastContact), p.Completes, p.MayComplete)
	}
	for _, gaps := range m.Entities {
		printChartGaps(t, gaps)
	}
	if len(m.Unnamed) > 0 {
		t.row("\nNothing says whose these are:")
	}
	for _, r := range m.Unnamed {
		t.row("  %s-%d\t%d entries%s", r.First, r.Last.Seq, r.Entries, writtenOff(r.WrittenOff))
	}
	return t.Flush()
}

// printChartGaps quotes what phones wrote, so that it cannot pass for the terminal's own controls.
func printChartGaps(t table, gaps server.EntityGaps) {
	t.row("\n%q lacks %d:", gaps.Type+" "+gaps.Key, len(gaps.Entries))
	for _, h := range gaps.Entries[:min(len(gaps.Entries), holesShown)] {
		t.row("  %s\t%q\tby %s\t%s%s", h.Position, h.Kind, h.Author, localTime(h.Time), writtenOff(h.WrittenOff))
	}
	if more := len(gaps.Entries) - holesShown; more > 0 {
		t.row("  and %d more, which --json lists", more)
	}
}

func localTime(t time.Time) string {
	if t.IsZero() {
		return "not heard"
	}
	return t.Local().Format(time.DateTime)
}

func writtenOff(is bool) string {
	if is {
		return ", written off"
	}
	return ""
}
