package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

func newUnlockCommand() *cobra.Command {
	var dir, kitPath string
	cmd := &cobra.Command{
		Use:   "unlock --data DIR --kit FILE",
		Short: "Give a restarted server its key, when no phone is in reach",
		Long: "A server's disk is encrypted. After a restart, any enrolled phone or any other server of the site gives it its key.\n" +
			"With none in reach it waits, and this gives it the key from the kit.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return change(cmd, dir, func(_ context.Context, client *control.Client) error {
				return confirm(cmd, offerKit(cmd, dir, client), "The server has its key.") // even one that is open refuses a wrong kit
			})
		},
	}
	serverDataFlag(cmd, &dir)
	requiredFlag(cmd, &kitPath, "kit", "the site's kit `FILE`")
	return cmd
}

// stoppedKitFlag adds --kit to a command that can read a stopped server's folder.
func stoppedKitFlag(cmd *cobra.Command) {
	cmd.Flags().String("kit", "", "the site's kit `FILE`, which opens the disk of a server that is stopped or locked")
}

// givenKit loads the kit that the command's --kit names. It is nil if there is none.
func givenKit(cmd *cobra.Command) (*kit.Kit, error) {
	flag := cmd.Flags().Lookup("kit")
	if flag == nil || flag.Value.String() == "" {
		return nil, nil
	}
	return kit.Load(flag.Value.String())
}

// offerKit unlocks a running server with the command's kit, if it was given one.
func offerKit(cmd *cobra.Command, dir string, client *control.Client) error {
	k, err := givenKit(cmd)
	if err != nil || k == nil {
		return err
	}
	id, err := folder.LoadIdentity(dir)
	if err != nil {
		return err
	}
	key, err := folder.KeyFromKit(k)(id.Server)
	if err != nil {
		return err
	}
	return client.Unlock(cmd.Context(), key)
}

// keySource gets a folder's key from the command's kit, or else from the server that is running on it.
func keySource(cmd *cobra.Command, dir string) folder.KeySource {
	return func(server trust.Server) (unlock.Key, error) {
		k, err := givenKit(cmd)
		if err != nil {
			return nil, err
		}
		if k != nil {
			return folder.KeyFromKit(k)(server)
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), waitToChange)
		defer cancel()
		key, err := control.NewClient(dir).Key(ctx)
		if err != nil {
			return key, fmt.Errorf("%s %w", dir, folder.ErrKeyNeeded)
		}
		return key, nil
	}
}
