package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/model/event"
	"lifeboat/internal/service/control"
)

func newWriteOffCommand() *cobra.Command {
	return group("write-off", "Stop waiting for a phone or a gap; this can be undone",
		writeOffCommand("phone --data DIR NAME", "Stop waiting for a lost phone",
			func(ctx context.Context, c *control.Client, name string, off bool) error {
				return c.WriteOffPhone(ctx, name, off)
			}),
		writeOffCommand("gap --data DIR POSITION[-LAST]|all", "Stop waiting for missing entries, as `lifeboat missing` lists them",
			func(ctx context.Context, c *control.Client, text string, off bool) error {
				gap, err := parseGap(text)
				if err != nil {
					return err
				}
				return c.WriteOffGap(ctx, gap, off)
			}),
	)
}

func writeOffCommand(use, short string, apply func(ctx context.Context, c *control.Client, what string, off bool) error) *cobra.Command {
	var dir string
	var undo bool
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			done := "Wrote off %s. The standing says so for as long as it is absent."
			if undo {
				done = "Waiting again for %s."
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, apply(ctx, c, args[0], !undo), done, args[0])
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().BoolVar(&undo, "undo", false, "wait for it again")
	return cmd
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
