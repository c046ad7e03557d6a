package main

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/service/audit"
	"lifeboat/internal/service/control"
)

func newAccessCommand() *cobra.Command {
	var dir string
	var q audit.Question
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "access --data DIR [KEY]",
		Short: "Show who has seen a chart, or the whole access log",
		Long: "Show the access log, the newest entry first. Given a wristband, show who has opened that chart or its restricted notes,\n" +
			"and every export, since any of those could have had it.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			q.Chart.Key = strings.Join(args, "")
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				answer, err := c.Access(ctx, q)
				if err != nil {
					return err
				}
				if asJSON {
					return printJSON(cmd.OutOrStdout(), answer)
				}
				return printAccesses(cmd, answer)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&q.Chart.Type, "type", record.PatientType, "the `TYPE` of the chart that KEY names")
	flags.StringVar(&q.Who, "who", "", "only the entries of the carer, token or phone of this `NAME`")
	flags.TextVar(&q.Since, "since", time.Time{}, "only entries from this `TIME` on, such as 2026-03-01T08:00:00Z")
	flags.TextVar(&q.Until, "until", time.Time{}, "only entries up to this `TIME`")
	flags.Lookup("since").DefValue, flags.Lookup("until").DefValue = "", ""
	flags.IntVar(&q.Limit, "limit", audit.DefaultLimit, "the most entries to show")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func printAccesses(cmd *cobra.Command, answer audit.Answer) error {
	t := newTable(cmd.OutOrStdout())
	t.row("TIME\tWHO\tPHONE\tACTION\tCHART\tDETAIL")
	for _, e := range answer.Entries {
		who := cmp.Or(e.Who, "unnamed")
		if !e.Verified {
			who += " (no PIN)"
		}
		layout := time.RFC3339
		if e.ToTheMinute {
			layout = "2006-01-02T15:04Z07:00"
		}
		t.row("%s\t%s\t%s\t%s\t%s\t%s", e.Time.Format(layout), who, e.Phone, e.Action, e.Chart.Key, e.Detail)
	}
	err := t.Flush()
	if answer.More {
		tell(cmd, "There are older entries too; raise --limit, or give --until.")
	}
	if answer.Missing > 0 {
		tell(cmd, "Entries of the log that have not come back from the phones: at least %d.", answer.Missing)
	}
	for _, cut := range answer.Cuts {
		tell(cmd, "An earlier server's last entries may be lacking, between %s and %s.", cut.From.Format(time.RFC3339), cut.Until.Format(time.RFC3339))
	}
	if answer.Earlier > 0 {
		tell(cmd, "Readings in the 12 hours before --since, which may have been made again with no new entry: %d.", answer.Earlier)
	}
	if len(answer.Away) > 0 {
		tell(cmd, "Devices that are not connected or have not handed over all, and may have more: %d.", len(answer.Away))
	}
	return err
}
