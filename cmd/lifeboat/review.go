package main

import (
	"context"

	"github.com/spf13/cobra"

	"lifeboat/internal/model/event"
	"lifeboat/internal/service/control"
)

func newReviewCommand() *cobra.Command {
	return group("review", "See what revoked phones and servers wrote, and accept what is true",
		newReviewListCommand(), newReviewAcceptCommand())
}

func newReviewListCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "list --data DIR",
		Short: "Print the events that are held out of the history, one line of JSON each",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				held, err := c.ForReview(ctx)
				for i := 0; i < len(held) && err == nil; i++ {
					err = printJSON(cmd.OutOrStdout(), held[i])
				}
				return err
			})
		},
	}
	serverDataFlag(cmd, &dir)
	return cmd
}

func newReviewAcceptCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "accept --data DIR ID...",
		Short: "Put held events into the history, under their own authors",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ids := make([]event.ID, len(args))
			for i, arg := range args {
				if err := ids[i].UnmarshalText([]byte(arg)); err != nil {
					return err
				}
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.Accept(ctx, ids), "Accepted %d.", len(ids))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	return cmd
}
