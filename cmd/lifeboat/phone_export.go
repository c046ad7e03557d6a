package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/rescue"
)

func newPhoneExportCommand() *cobra.Command {
	var sources []string
	var partial bool
	cmd := &cobra.Command{
		Use:   "export [--partial] PHONE... > FILE",
		Short: "Take the records from the phones themselves, when every kit is lost",
		Long: "Merge what some phones of one site hold into one history, each event once and in order, for `lifeboat import`.\n" +
			"Each PHONE is a phone's folder, or the rescue file that its app saved. It needs no server and no kit, and changes nothing.\n" +
			"A rescue file is locked: it opens together with two other phones (one other, at a site of under four), or with --kit.\n" +
			"The result is every record in the clear, so have someone who answers for the records watch, and delete it afterwards.",
		RunE: func(cmd *cobra.Command, args []string) error {
			sources = append(sources, args...)
			if len(sources) == 0 {
				return errors.New("name the folder or rescue file of at least one phone")
			}
			k, err := givenKit(cmd)
			if err != nil {
				return err
			}
			history, err := rescue.Read(sources, k)
			if err != nil {
				return err
			}
			tellRescue(cmd, history.Report)
			if history.HasGaps() && !partial {
				return errors.New("the history has gaps; add more phones, or give --partial to take what there is")
			}
			return history.WriteLines(cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringArrayVar(&sources, "data", nil, "a phone's folder, `DIR`; the same as naming it as an argument")
	cmd.Flags().BoolVar(&partial, "partial", false, "export even if some events are known to be missing")
	cmd.Flags().String("kit", "", "the site's kit `FILE`, which opens a rescue file without other phones")
	return cmd
}

func tellRescue(cmd *cobra.Command, report rescue.Report) {
	tell(cmd, "%d events, of which %d had reached no server", report.Events, report.Unstamped)
	if report.ForReview > 0 {
		tell(cmd, "%d more were stamped by a revoked server, or written by a phone that had lost the right; they come last, and the site that imports them holds them for review", report.ForReview)
	}
	for _, line := range report.Damage {
		tell(cmd, "damaged: %s", line)
	}
	for _, gap := range report.Missing {
		tell(cmd, "missing: entries %s to %d", gap.First(), gap.To)
	}
	for _, ids := range report.Locked {
		tell(cmd, "missing: writes %s to %d, whose copies are locked; name three of the site's phones or the one that wrote them, or give --kit", ids.At(ids.From), ids.To)
	}
	for _, ids := range report.Unreviewed {
		tell(cmd, "missing: writes %s to %d, which were held for review; name more phones, above all the one that wrote them", ids.At(ids.From), ids.To)
	}
	for _, ids := range report.Unsent {
		tell(cmd, "missing: writes %s to %d, which later records show to have been made; name the phone that wrote them", ids.At(ids.From), ids.To)
	}
	for _, ids := range report.Unreadable {
		tell(cmd, "missing: writes %s to %d, which a phone could not read from its disk; try again, or name more phones, which may have copies", ids.At(ids.From), ids.To)
	}
	for _, name := range report.Unnamed {
		tell(cmd, "missing: any unsent writes of %s that were in the damaged part of its disk; try again, or give another copy of its folder", name)
	}
	if report.Encrypted > 0 {
		tell(cmd, "the copies on holders' phones are encrypted: name three of the site's phones, or give --kit")
	}
	if report.Encrypted+len(report.Locked) > 0 && len(report.Lagging) > 0 {
		tell(cmd, "these phones missed a change of kit, and may not count among the three: %s", strings.Join(report.Lagging, ", "))
	}
	if report.LockedSnapshot {
		tell(cmd, "these phones' snapshots may have some of what is missing, such as allergies: give the latest kit with --kit, which alone opens them")
	}
	if report.MorePhones > 0 {
		tell(cmd, "older records are spread over the phones in shares, and these phones have too few: add about %d more, whichever they are", report.MorePhones)
	}
	for _, id := range report.Aside {
		tell(cmd, "left out: %s, which was set aside or waits on a revoked phone", id)
	}
	for _, path := range report.Empty {
		tell(cmd, "passed over: %s, which has no phone in it; it may have been retired, and erased itself", path)
	}
	for _, path := range report.Foreign {
		tell(cmd, "passed over: %s, where that device keeps another site", path)
	}
	if len(report.Unread) > 0 {
		tell(cmd, "these phones were not given, and may hold more: %s", strings.Join(report.Unread, ", "))
	}
}
