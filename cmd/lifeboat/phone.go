package main

import "github.com/spf13/cobra"

func newPhoneCommand() *cobra.Command {
	return group("phone", "Enrol and run a phone outside a browser",
		newPhoneJoinCommand(),
		newPhoneRunCommand(),
		newPhoneAppCommand(),
		newPhoneAgreeCommand(),
		newPhoneHandoverCommand(),
		newPhoneExportCommand(),
	)
}

func phoneDataFlag(cmd *cobra.Command, dir *string) {
	requiredFlag(cmd, dir, "data", "the phone's folder, `DIR`")
}
