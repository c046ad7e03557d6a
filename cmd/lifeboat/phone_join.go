package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/diskstore"
)

func newPhoneJoinCommand() *cobra.Command {
	var dir string
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "join --data DIR LINK",
		Short: "Enrol a phone with a link from `lifeboat invite`",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			invitation, err := wire.ParseInvitation(strings.TrimSpace(args[0]))
			if err != nil {
				return err
			}
			st, err := folder.OpenPhone(dir, diskstore.Options{Revertible: phone.Revertible, Vital: phone.Vital, Spillable: phone.Spillable})
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeoutCause(cmd.Context(), wait, fmt.Errorf("not enrolled after %v", wait))
			defer cancel()
			status, err := join(ctx, st, invitation)
			return confirm(cmd, cmp.Or(err, st.Close()), "Enrolled as %s. Next: lifeboat phone run --data %s", status.Self.Name, dir)
		},
	}
	phoneDataFlag(cmd, &dir)
	cmd.Flags().DurationVar(&wait, "wait", 20*time.Second, "how long to keep trying")
	return cmd
}

func join(ctx context.Context, st store.Store, invitation wire.Invitation) (phone.Status, error) {
	if err := phone.Create(st, invitation, rand.Reader); err != nil {
		return phone.Status{}, err
	}
	if err := st.Sync(); err != nil { // a host would wait for a full disk to have room
		return phone.Status{}, err
	}
	engine, err := phone.Open(st, phone.Config{Random: rand.Reader})
	if err != nil {
		return phone.Status{}, err
	}
	host := phonehost.Start(engine, phonehost.Config{Store: st, Dial: link.Dialer{}.Dial})
	defer host.Close()
	defer host.Leave()
	err = host.Enrolled(ctx)
	return host.Status(), err
}
