package main

import (
	"os"

	"github.com/spf13/cobra"

	"lifeboat/internal/harness/drill/rig"
	"lifeboat/internal/host/serverhost"
)

// newRiggedServeCommand is serve, with the hidden flag by which a drill takes hold of its servers.
func newRiggedServeCommand() *cobra.Command {
	var cfg serverhost.Config
	var settings string
	cmd := newServeCommand(&cfg)
	cmd.Flags().StringVar(&settings, "rig", "", "for the drill: its settings, as JSON")
	cmd.Flags().Lookup("rig").Hidden = true
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if settings == "" {
			return nil
		}
		r, err := rig.Attach(&cfg, settings, cmd.OutOrStdout())
		if err != nil {
			return err
		}
		go func() {
			r.Obey(cmd.InOrStdin())
			os.Exit(1) // the drill is gone
		}()
		return cmd.Flags().Set("no-mdns", "true") // a drill kills its servers, and must leave no announcement behind
	}
	return cmd
}
