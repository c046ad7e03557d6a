package main

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/control"
)

func newRehearseCommand() *cobra.Command {
	var dir string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "rehearse --data DIR",
		Short: "Rebuild a scratch copy from the real phones, and compare",
		Long: "Beside the running server, rebuild its history from the connected phones alone, and compare the two.\n" +
			"It changes no record, makes way for live work, and names phones that have lost what they undertook to keep.\n" +
			"It exits 0 only on a match.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				ctx, stop := context.WithCancel(ctx)
				defer stop()
				go tellRehearsal(ctx, cmd, c)
				result, err := c.Rehearse(ctx)
				if err != nil {
					return err
				}
				return printRehearsal(cmd, result, asJSON)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}

func tellRehearsal(ctx context.Context, cmd *cobra.Command, c *control.Client) {
	for wake.After(ctx, 10*time.Second) {
		if status, err := c.Status(ctx); err == nil && status.Rehearsals.Running != nil {
			tell(cmd, "rehearsed %d of %d pages", status.Rehearsals.Running.Done, status.Rehearsals.Running.Pages)
		}
	}
}

func printRehearsal(cmd *cobra.Command, result serverhost.Rehearsal, asJSON bool) (err error) {
	if asJSON {
		err = printJSON(cmd.OutOrStdout(), result)
	} else {
		err = confirm(cmd, nil, "%s", joined(result.Summary, "\n"))
	}
	if err == nil && !result.Matches {
		return errors.New("the rehearsal did not pass")
	}
	return err
}

// printRehearsals is for the status. It gives the latest in full only if that needs attention.
func printRehearsals(t table, state serverhost.Rehearsals) {
	if !state.Passed.IsZero() {
		t.row("rehearsal\tlast passed at %s", localTime(state.Passed))
	}
	if latest := state.Latest(); latest != nil && (!latest.Matches || len(latest.Lost) > 0) {
		t.row("rehearsal\tat %s: %s", localTime(latest.Time), strings.Join(latest.Summary, " "))
	}
}
