package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/folder"
)

func newPhoneAgreeCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "agree --data DIR CODE",
		Short: "Agree to a change of the site's kit",
		Long: "CODE is what `lifeboat kit change` or the console shows. Take it only from someone whom you know to run the site.\n" +
			"This works whether or not the phone is running, and needs no server.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			code, err := trust.ParseKitCode(strings.Join(args, " "))
			if err != nil {
				return err
			}
			if !folder.IsPhone(dir) {
				return fmt.Errorf("%s is not a phone's folder", dir)
			}
			return confirm(cmd, folder.LeaveAgreement(dir, code), "This phone agrees to the kit %s. It tells the server while it is running.", code)
		},
	}
	phoneDataFlag(cmd, &dir)
	return cmd
}

// takeAgreement has a running phone agree to any code that `phone agree` has left for it.
func takeAgreement(ctx context.Context, dir string, host *phonehost.Host) error {
	return folder.TakeAgreement(dir, func(code trust.KitCode) (err error) {
		host.Do(func(p *phone.Phone, _ clock.Now) { err = p.AgreeToKit(code) })
		return cmp.Or(err, host.Flush(ctx))
	})
}
