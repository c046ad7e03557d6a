package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/boot"
	"lifeboat/internal/storage/folder"
)

func newBootCommand() *cobra.Command {
	return group("boot", "Start a server or a standby whenever this machine starts", newBootInstallCommand(), newBootRemoveCommand())
}

func newBootInstallCommand() *cobra.Command {
	var server boot.Server
	cmd := &cobra.Command{
		Use:   "install --data DIR",
		Short: "Install this program as a service that serves a folder; this needs an administrator",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !folder.IsServer(server.Dir) {
				return fmt.Errorf("%s %w", server.Dir, folder.ErrNoSite)
			}
			if _, err := listenOf(server.Dir, server.Listen); err != nil {
				return err
			}
			return confirm(cmd, boot.Install(server), "Lifeboat will start with this machine. Restart it now, to see that it does.")
		},
	}
	serverDataFlag(cmd, &server.Dir)
	cmd.Flags().StringVar(&server.Listen, "listen", "", "the `HOST:PORT` to listen on (required, but for a standby)")
	cmd.Flags().StringVar(&server.Copy, "copy", "", "keep an encrypted copy in `DIR`, a folder on a USB stick")
	return cmd
}

func newBootRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove",
		Short: "Stop that service and remove it; its folder stays",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return confirm(cmd, boot.Remove(), "Lifeboat no longer starts with this machine.")
		},
	}
}
