package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

func newRevokeCommand() *cobra.Command {
	return group("revoke", "Shut out a stolen phone or server, for good", newRevokePhoneCommand(), newRevokeServerCommand())
}

func newRevokePhoneCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "phone --data DIR NAME...",
		Short: "Shut out one or more phones; they get nothing more, and their new writes are held for review",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				done := "Revoked the phone %s. What it wrote"
				if len(args) > 1 {
					done = "Revoked the phones %s. What they wrote"
				}
				return confirmAct(cmd, c, c.Revoke(ctx, args...), done+" until now stays in the charts: the console lists that under Phones.", strings.Join(args, ", "))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	return cmd
}

func newRevokeServerCommand() *cobra.Command {
	var dir, kitPath string
	cmd := &cobra.Command{
		Use:   "server --data DIR --kit FILE KEY",
		Short: "Shut out a server; what it stamps from now on is held for review",
		Long:  "Shut out a server, from its replacement. KEY is as `lifeboat status` lists it.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			k, err := kit.Load(kitPath)
			if err != nil {
				return err
			}
			if err := folder.CheckKit(dir, k); err != nil {
				return err
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.RevokeServer(ctx, k.Root(), args[0]), "Revoked the server %s.", args[0])
			})
		},
	}
	serverDataFlag(cmd, &dir)
	requiredFlag(cmd, &kitPath, "kit", "the site's kit `FILE`")
	return cmd
}
