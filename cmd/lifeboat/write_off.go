package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/control"
)

func newWriteOffCommand() *cobra.Command {
	return group("write-off", "Stop waiting for phones or a gap; this can be undone",
		writeOffCommand("phone --data DIR NAME...", "Stop waiting for lost phones", cobra.MinimumNArgs(1),
			func(ctx context.Context, c *control.Client, names []string, off bool) error {
				return c.WriteOffPhones(ctx, names, off)
			}),
		newWriteOffUnheardCommand(),
		writeOffCommand("gap --data DIR POSITION[-LAST]|all", "Stop waiting for missing entries, as `lifeboat missing` lists them", cobra.ExactArgs(1),
			func(ctx context.Context, c *control.Client, args []string, off bool) error {
				gap, err := parseGap(args[0])
				if err != nil {
					return err
				}
				return c.WriteOffGap(ctx, gap, off)
			}),
	)
}

func writeOffCommand(use, short string, takes cobra.PositionalArgs, apply func(ctx context.Context, c *control.Client, args []string, off bool) error) *cobra.Command {
	var dir string
	var undo bool
	cmd := &cobra.Command{
		Use: use, Short: short, Args: takes,
		RunE: func(cmd *cobra.Command, args []string) error {
			done := "Wrote off %s. The standing says so for as long as it is absent."
			if undo {
				done = "Waiting again for %s."
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, apply(ctx, c, args, !undo), done, strings.Join(args, ", "))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().BoolVar(&undo, "undo", false, "wait for it again")
	return cmd
}

func newWriteOffUnheardCommand() *cobra.Command {
	var dir string
	var silentFor time.Duration
	var dryRun bool
	cmd := &cobra.Command{
		Use: "unheard --data DIR", Short: "List every phone that has not been heard, and stop waiting for them all", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if silentFor < 0 {
				return errors.New("--silent-for cannot be negative")
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				phones, err := c.Unheard(ctx, silentFor)
				if err != nil || len(phones) == 0 {
					return confirm(cmd, err, "There is no such phone, so nothing was written off.")
				}
				names, err := showUnheard(cmd, phones)
				if err != nil || dryRun {
					return confirm(cmd, err, "Nothing was written off.")
				}
				return confirmAct(cmd, c, c.WriteOffPhones(ctx, names, true),
					"Wrote off those phones: %d. If they could have had the only copies of a record, each chart that was in use has a caution until it is checked.", len(names))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().DurationVar(&silentFor, "silent-for", 0, "only those that have been silent for this long, such as 48h")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "list them, and write off none")
	return cmd
}

func showUnheard(cmd *cobra.Command, phones []server.UnheardPhone) (names []string, _ error) {
	t := newTable(cmd.OutOrStdout())
	t.row("PHONE\tWARD\tSILENT SINCE")
	for _, p := range phones {
		t.row("%s\t%s\t%s", p.Name, p.Ward, p.SilentSince.Format(time.RFC3339))
		names = append(names, p.Name)
	}
	return names, t.Flush()
}

// parseGap reads a position, or a position and a last sequence number. For "all" it returns no spans.
func parseGap(text string) (event.Spans, error) {
	if text == "all" {
		return nil, nil
	}
	first, last, ranged := strings.Cut(text, "-")
	var at event.Position
	if err := at.UnmarshalText([]byte(first)); err != nil {
		return nil, err
	}
	span := at.Span()
	if ranged {
		to, err := strconv.ParseUint(last, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%q is not a range, such as 2.9f3a41c7:1045-1060", text)
		}
		span.To = uint32(to)
	}
	if !span.Valid() {
		return nil, fmt.Errorf("%q holds no position", text)
	}
	return event.SpansOf(span), nil
}
