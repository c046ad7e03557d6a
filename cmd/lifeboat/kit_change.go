package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/kit"
)

const (
	askOfKitEvery = 250 * time.Millisecond
	// kitRestartWithin is how long a server may be away while it takes up the new kit.
	kitRestartWithin = 2 * time.Minute
)

const agreeAdvice = `Have staff type that code on their own phones, in person: in the app under More, Change of kit, or with
"lifeboat phone agree". This waits for them. If it is interrupted, run it again, and the code stays the same.`

const changedAdvice = `The kit is changed. The old one signs nobody in and makes no server. Keep the new one's copies apart, and off this machine:

  %s	move this to a USB stick
  %s	print this, then delete the file

Every other server is now revoked: start each spare and mirror once with --kit, and prepare each standby again.
Then look through "lifeboat status" and "lifeboat token --list", and revoke any phone or token that you do not know.
The site has a new certificate, at /ca.crt. A browser can be deceived until its old one is removed, so replace it on each.`

const unchangedAdvice = `Nothing was changed: %s is the kit in force already, and every copy of it still works.
If an earlier run of this command was interrupted, that change is finished. To replace this kit, give --new-kit a new file's name.`

func newKitChangeCommand() *cobra.Command {
	var dir, path string
	cmd := &cobra.Command{
		Use:   "change --data DIR --new-kit FILE",
		Short: "Replace a stolen or lost kit, with the agreement of enrolled phones",
		Long: "Replace the site's kit. It prints a code, waits for phones to agree to that, writes the new kit, and ends the old one.\n" +
			"It does not need the old kit, and no phone is enrolled again. Given a new kit that it has written before, it finishes that change.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client := control.NewClient(dir)
			role, err := client.Role(cmd.Context())
			if err := cmp.Or(err, role.Refusal()); err != nil {
				return err
			}
			k, err := kit.Load(path)
			if errors.Is(err, fs.ErrNotExist) {
				k, err = makeNewKit(cmd, client, path)
			}
			if err != nil {
				return err
			}
			if err := os.RemoveAll(draftPath(path)); err != nil {
				return err
			}
			if within(dir, path) {
				tell(cmd, "warning: the kit is inside the server's folder, and would be lost with it")
			}
			status, err := client.Status(cmd.Context())
			if err == nil && status.Kit != nil && status.Kit.InForce && status.Kit.Code == k.ChangeCode().String() {
				return confirmAct(cmd, client, finishKitChange(cmd, client, k), unchangedAdvice, path)
			}
			return confirmAct(cmd, client, finishKitChange(cmd, client, k), changedAdvice, path, kit.PrintablePath(path))
		},
	}
	serverDataFlag(cmd, &dir)
	requiredFlag(cmd, &path, "new-kit", "the `FILE` to write the new kit to")
	return cmd
}

// makeNewKit waits for the phones, and saves the kit that they have agreed to.
func makeNewKit(cmd *cobra.Command, client *control.Client, path string) (*kit.Kit, error) {
	draft, err := keptDraft(draftPath(path))
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(cmd.OutOrStdout(), draft.Code())
	tell(cmd, agreeAdvice)
	if err := awaitAgreement(cmd, client, draft.Code()); err != nil {
		return nil, err
	}
	k, err := client.IssueKit(cmd.Context(), draft)
	if err != nil {
		return nil, err
	}
	return k, k.Save(path)
}

func draftPath(kitPath string) string { return kitPath + ".draft" }

// keptDraft is the draft that an earlier run left, or else a new one that is saved for a later run.
func keptDraft(path string) (draft kit.Draft, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		text, _ = kit.NewDraft().MarshalText()
		err = cmp.Or(durable.MkdirAll(filepath.Dir(path)), durable.CreateFile(path, text))
	}
	if err := cmp.Or(err, draft.UnmarshalText(text)); err != nil {
		return draft, fmt.Errorf("%s: %w", path, err)
	}
	return draft, nil
}

func awaitAgreement(cmd *cobra.Command, client *control.Client, code trust.KitCode) error {
	for said := ""; wake.After(cmd.Context(), askOfKitEvery); {
		poll, err := client.PollKit(cmd.Context(), code)
		if err != nil {
			return err
		}
		if news := describePoll(poll); news != said {
			said = news
			tell(cmd, "%s", news)
		}
		if poll.Shortfall() == nil {
			return nil
		}
	}
	return errors.New("interrupted; the kit has not changed")
}

func describePoll(poll server.KitPoll) string {
	text := fmt.Sprintf("%d of the %d phones that it takes have agreed.", len(poll.Agreed), poll.Needed)
	if len(poll.TooNew) > 0 {
		text += " Enrolled in the last three days, and so not counted: " + strings.Join(poll.TooNew, ", ") + "."
	}
	if len(poll.Agreed)+len(poll.Eligible) < poll.Needed {
		text += " Too few phones count: enrol more, and come back in three days."
	}
	return text
}

// finishKitChange waits out the server's restart, and any rebuild.
func finishKitChange(cmd *cobra.Command, client *control.Client, k *kit.Kit) error {
	answered := time.Now()
	for said := ""; wake.After(cmd.Context(), askOfKitEvery); {
		progress, err := client.FinishKitChange(cmd.Context(), k)
		switch {
		case errors.Is(err, control.ErrNotRunning) && time.Since(answered) < kitRestartWithin:
			continue
		case err != nil || progress.Done:
			return err
		case progress.Waiting != said:
			said = progress.Waiting
			tell(cmd, "waiting: %s", said)
		}
		answered = time.Now()
	}
	return errors.New("interrupted; keep both kits, and run this again to finish the change")
}
