package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/kit"
)

// networkFlags are what a kit's page says of the site's network.
type networkFlags kit.Network

func (n *networkFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&n.Address, "url", "", "note the server's address on the kit, as `https://HOST:PORT`, so that a replacement can say what to set")
	cmd.Flags().StringVar(&n.WiFi, "wifi", "", "note the `NAME` of the site's Wi-Fi on the kit")
	cmd.Flags().StringVar(&n.Password, "wifi-password", "", "note that Wi-Fi's `PASSWORD` too")
}

// noteOn changes what was given, and leaves the rest as the kit has it.
func (n *networkFlags) noteOn(k *kit.Kit) (err error) {
	if n.WiFi+n.Password != "" {
		k.Network.WiFi, k.Network.Password = n.WiFi, n.Password
	}
	if n.Address != "" {
		if k.Network.Address, err = link.CleanURL(n.Address); err != nil {
			return err
		}
	}
	return k.Network.CheckWiFi()
}

func newWiFiCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "wifi --data DIR [NAME [PASSWORD]]",
		Short: "Show or note the name and password of the site's Wi-Fi, for the poster and for a new router",
		Args:  cobra.MaximumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return showSetting(cmd, dir, roster.SettingWiFi, "None has been noted.")
			}
			network := kit.Network{WiFi: args[0], Password: strings.Join(args[1:], "")}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.SetWiFi(ctx, network), "The site's Wi-Fi is noted as %q. Correct the kit's page too.", network.WiFi)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

func printMove(t table, role serverhost.Role) {
	move := role.Moved
	if move == nil {
		return
	}
	who := "No phone has"
	if len(move.Untold) > 0 {
		who = fmt.Sprintf("%s %s not", english.Plural(len(move.Untold), "phone", ""), english.PluralWord(len(move.Untold), "has", "have"))
	}
	t.row("NEW ADDRESS\tThis server is at %s, but phones knew it at %s. %s connected since.", role.URL, move.From, who)
	t.row("\tA browser cannot find it by itself. To put the old address back:")
	for i, step := range move.Steps {
		t.row("\t%d. %s", i+1, step)
	}
	t.row("\tOr print the poster, under Network on the console, for staff to scan.")
	if !role.CallsPhones {
		t.row("\tIf hubs and Android apps do not find it either, press Call them on the console, or start it with --call-phones.")
	}
}
