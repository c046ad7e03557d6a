package main

import (
	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
)

const pendingNotice = "This is pending: it is in force on this server, but a rebuild would undo it until three phones hold it. " +
	"Open the app on them; `lifeboat status` lists it until then."

// confirmAct prints what an operator has done, and calls it done only once it is safe on the phones.
func confirmAct(cmd *cobra.Command, c *control.Client, err error, format string, args ...any) error {
	if err != nil {
		return err
	}
	pending, err := c.AwaitSafe(cmd.Context())
	if err != nil || len(pending) > 0 {
		return confirm(cmd, nil, "%s\n%s", sprint(format, args...), pendingNotice)
	}
	return confirm(cmd, nil, format, args...)
}
