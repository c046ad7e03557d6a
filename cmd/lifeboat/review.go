package main

import (
	"context"

	"github.com/spf13/cobra"

	"lifeboat/internal/model/event"
	"lifeboat/internal/service/control"
)

func newReviewCommand() *cobra.Command {
	return group("review", "See what revoked phones and servers wrote, and accept what is true",
		newReviewListCommand(), newReviewAcceptCommand(), newReviewRejectCommand(), newReviewActsCommand(), newReviewDismissCommand())
}

func newReviewListCommand() *cobra.Command {
	var dir string
	var rejected bool
	cmd := &cobra.Command{
		Use:   "list --data DIR",
		Short: "Print the events that are held out of the history, one line of JSON each",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return c.ForReview(ctx, rejected, func(held control.Held) error { return printJSON(cmd.OutOrStdout(), held) })
			})
		},
	}
	cmd.Flags().BoolVar(&rejected, "rejected", false, "print those that have been rejected, instead of those that wait")
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

func newReviewAcceptCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "accept --data DIR ID...",
		Short: "Put held events into the history, under their own authors",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ids, err := parseEach(args, (*event.ID).UnmarshalText)
			if err != nil {
				return err
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.Accept(ctx, ids), "Accepted %d.", len(ids))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

func newReviewRejectCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "reject --data DIR ID...",
		Short: "Set held events aside as false; they are kept, and can still be accepted",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ids, err := parseEach(args, (*event.ID).UnmarshalText)
			if err != nil {
				return err
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.Reject(ctx, ids), "Rejected %d. They are kept: see `lifeboat review list --rejected`.", len(ids))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

func newReviewActsCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "acts --data DIR",
		Short: "Print the acts that lost a clash, or that a revoked server recorded unseen, one line of JSON each",
		Long: "Print the acts that lost a clash with another server's, or that a revoked server recorded unseen, one line of JSON each. " +
			"Make again those that you want, " +
			"with their usual commands, and dismiss the rest. Until then none is in force, but a phone that one revokes is shut out, " +
			"and what an import lacks is listed.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return printEach(ctx, cmd, c.HeldActs)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

func newReviewDismissCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "dismiss --data DIR ID...",
		Short: "Drop held acts, and let back in any phone that they shut out",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ids, err := parseEach(args, (*event.Position).UnmarshalText)
			if err != nil {
				return err
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.Dismiss(ctx, ids), "Dismissed %d.", len(ids))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

func printEach[T any](ctx context.Context, cmd *cobra.Command, list func(context.Context) ([]T, error)) error {
	items, err := list(ctx)
	for i := 0; i < len(items) && err == nil; i++ {
		err = printJSON(cmd.OutOrStdout(), items[i])
	}
	return err
}

func parseEach[T any](args []string, parse func(*T, []byte) error) ([]T, error) {
	parsed := make([]T, len(args))
	for i, arg := range args {
		if err := parse(&parsed[i], []byte(arg)); err != nil {
			return nil, err
		}
	}
	return parsed, nil
}
