package main

import (
	"cmp"
	"fmt"
	"maps"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/boot"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/storage/folder"
)

func newBootCommand() *cobra.Command {
	return group("boot", "Start a server or a standby whenever this machine starts", newBootInstallCommand(), newBootRemoveCommand())
}

func newBootInstallCommand() *cobra.Command {
	var cfg serverhost.Config
	cmd := &cobra.Command{
		Use:   "install --data DIR",
		Short: "Install this program as a service that serves a folder; this needs an administrator",
		Long: "Install this program as a service that serves a folder; this needs an administrator.\n" +
			"It runs with the flags that the folder was last served with, but for any that are given here.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			server, err := bootServer(cfg.Dir, launchOf(cmd, &cfg))
			if err != nil {
				return err
			}
			return confirm(cmd, boot.Install(server), "Lifeboat will start with this machine, as: serve %s\nRestart it now, to see that it does.",
				strings.Join(append([]string{"--data", server.Dir}, server.Flags...), " "))
		},
	}
	serverDataFlag(cmd, &cfg.Dir)
	launchFlags(cmd, &cfg, &serveOptions{})
	return cmd
}

// bootServer is a folder's server as it last ran, with some flags changed.
func bootServer(dir string, changes folder.Launch) (boot.Server, error) {
	if !folder.IsServer(dir) {
		return boot.Server{}, fmt.Errorf("%s %w", dir, folder.ErrNoSite)
	}
	launch, err := folder.LoadLaunch(dir)
	if err != nil {
		return boot.Server{}, err
	}
	maps.Copy(launch, changes)
	_, err = listenOf(dir, cmp.Or(launch["listen"]...))
	return boot.Server{Dir: dir, Flags: argumentsOf(launch)}, err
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
