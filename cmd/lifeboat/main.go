// Command lifeboat is the server, the phone, the operator's tools and the drill, in one binary.
//
// Results go to standard output. Logs, progress and errors go to standard error.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/boot"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop. A second one is left to end the process.
	context.AfterFunc(ctx, stop)
	if err := boot.Run(ctx, func(ctx context.Context) error { return execute(ctx, newRootCommand()) }); err != nil {
		fmt.Fprintln(os.Stderr, "lifeboat:", joined(strings.Split(err.Error(), "\n"), "\n"))
		os.Exit(1)
	}
}

// outliveReaders keeps a command running when whatever reads its output or its log has gone.
func outliveReaders() { signal.Ignore(syscall.SIGPIPE) }

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	cobra.MousetrapHelpText = ""
	root := &cobra.Command{
		Use:           "lifeboat",
		Short:         "A clinic's records, rebuilt from the staff's phones when the server is lost",
		Version:       versionText(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newDemoCommand(),
		newInitCommand(),
		newRiggedServeCommand(),
		newStandbyCommand(),
		newBootCommand(),
		newInviteCommand(),
		newWardCommand(),
		newRoleCommand(),
		newCarersCommand(),
		newTokenCommand(),
		newSettingCommand(),
		newPhoneCommand(),
		newStatusCommand(),
		newHealthCommand(),
		newMissingCommand(),
		newReferCommand(),
		newEvacuateCommand(),
		newAdmitCommand(),
		newExportCommand(),
		newAccessCommand(),
		newNotesCommand(),
		newImportCommand(),
		newReportCommand(),
		newCheckpointCommand(),
		newReceiveCommand(),
		newUnlockCommand(),
		newVerifyCommand(),
		newRehearseCommand(),
		newKitCommand(),
		newRetireCommand(),
		newRevokeCommand(),
		newSiteLostCommand(),
		newReviewCommand(),
		newWriteOffCommand(),
		newConfirmRosterCommand(),
		newDrillCommand(),
	)
	return root
}
