package main

import (
	"cmp"
	"context"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/control"
)

// holesShown is how many of one chart's newest missing entries are printed as text.
const holesShown = 5

func newMissingCommand() *cobra.Command {
	var dir string
	var asJSON bool
	var from event.Position
	cmd := &cobra.Command{
		Use:   "missing --data DIR",
		Short: "List the gaps, and the phones to go and find",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				if asJSON || cmd.Flags().Changed("from") {
					return c.WriteMissing(ctx, cmd.OutOrStdout(), from)
				}
				gaps, err := c.Gaps(ctx, holesShown)
				if err != nil {
					return err
				}
				return printMissing(cmd.OutOrStdout(), gaps)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object, with every missing entry up to two million")
	cmd.Flags().Func("from", "print the JSON's next part, from the `POSITION` that it gave as \"next\"", func(text string) error {
		return from.UnmarshalText([]byte(text))
	})
	return cmd
}

func printMissing(w io.Writer, m server.Missing) error {
	t := newTable(w)
	t.row("%s", control.Describe(m.Standing))
	if m.Missing+len(m.Named)+len(m.Entities) == 0 {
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
		t.row("\nNo index of these has come. Nothing says whose %d of them are:", m.Uncounted)
	}
	if m.Unproved > 0 {
		t.row("Whose %d of them are rests on the word of a server that has since been revoked.", m.Unproved)
	}
	for _, r := range m.Unnamed {
		t.row("  %s-%d\t%d entries%s", r.First, r.Last.Seq, r.Entries, writtenOff(r.WrittenOff))
	}
	if len(m.Named) > 0 {
		t.row("\nThese have not arrived, and are known only because other records name or follow them. `write-off gap all` gives them up:")
	}
	for _, gap := range m.Named {
		chart := "any chart"
		if gap.Key != "" {
			chart = strconv.Quote(gap.Type + " " + gap.Key)
		}
		t.row("  %s\ton %s\tby %s%s", gap.ID, chart, gap.Author, writtenOff(gap.WrittenOff))
	}
	return t.Flush()
}

// printChartGaps quotes what phones wrote, so that it cannot pass for the terminal's own controls.
func printChartGaps(t table, gaps server.EntityGaps) {
	t.row("\n%q lacks %d:", gaps.Type+" "+gaps.Key, gaps.Missing)
	for _, h := range gaps.Entries {
		t.row("  %s\t%q\tby %s\t%s%s", h.Position, h.Kind, h.Author, localTime(h.Time), writtenOff(h.WrittenOff))
	}
	if more := gaps.Missing - gaps.Unnamed - len(gaps.Entries); more > 0 {
		t.row("  and %d earlier, which --json lists", more)
	}
	if gaps.Unnamed > 0 {
		t.row("  %d in pages that are absent, of kinds and times that are not known", gaps.Unnamed)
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
