package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/labs"
	"lifeboat/internal/clinic/ordersets"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/control"
)

func newSettingCommand() *cobra.Command {
	return group("setting", "Show or change the site's time zone, its languages, its forms, its drugs and their classes, its early warning scores, its beds, its tests, its order sets, its report's items, its Wi-Fi, its servers' names, its mirrors' addresses, or when a phone is absent",
		newZoneCommand(), newLanguageCommand(), newFormsCommand(), newDrugsCommand(), newDrugClassesCommand(), newScoresCommand(), newBedsCommand(),
		newTestsCommand(), newOrderSetsCommand(), newReportItemsCommand(), newAbsentAfterCommand(), newWiFiCommand(), newServerNameCommand(), newMirrorAddressCommand())
}

func newZoneCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "zone --data DIR [NAME]",
		Short: "Show or set the time zone in which every phone shows and reads times, such as Africa/Nairobi",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return showSetting(cmd, dir, roster.SettingZone, "None yet: the site will take the zone of the first app that connects.")
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.SetZone(ctx, args[0]), "The site's zone is now %s.", args[0])
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

func newDrugsCommand() *cobra.Command {
	return newTableCommand(roster.SettingDrugs, "the site's own drugs, with their other names and maximum doses", "drugs",
		drugs.EmptySiteTable)
}

func newDrugClassesCommand() *cobra.Command {
	return newTableCommand(roster.SettingDrugClasses, "the table by which an allergy warns of other drugs in its class", "classes",
		drugs.DefaultClasses)
}

func newScoresCommand() *cobra.Command {
	return newTableCommand(roster.SettingScores, "the early warning scores that flag patients on the boards", "scores",
		earlywarning.DefaultTable)
}

func newBedsCommand() *cobra.Command {
	return newTableCommand(roster.SettingBeds, "the list of each ward's beds, from which the app counts those that are free", "beds",
		surge.EmptyBedTable)
}

func newTestsCommand() *cobra.Command {
	return newTableCommand(roster.SettingTests, "the tests that staff can request, with their units and critical limits", "tests",
		labs.DefaultTable)
}

func newOrderSetsCommand() *cobra.Command {
	return newTableCommand(roster.SettingOrderSets, "the sets of drugs that are given or ordered together", "order sets",
		ordersets.EmptyTable)
}

func newReportItemsCommand() *cobra.Command {
	return newTableCommand(roster.SettingReportItems, "the daily report's items, and so the ticks on the app's forms", "items",
		daily.DefaultItems)
}

// newTableCommand shows or replaces a setting that is a file of text.
func newTableCommand(name, about, rows, otherwise string) *cobra.Command {
	var dir string
	var dropMaximums bool
	cmd := &cobra.Command{
		Use:   name + " --data DIR [FILE]",
		Short: "Show or replace " + about,
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return showSetting(cmd, dir, name, otherwise)
			}
			table, err := startOfFile(args[0], control.LongestTableFile+1)
			if err != nil {
				return err
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.SetTable(ctx, name, table, dropMaximums), "The site now uses the %s in %s.", rows, args[0])
			})
		},
	}
	if name == roster.SettingDrugs {
		cmd.Flags().BoolVar(&dropMaximums, "drop-maximums", false, "take a table that lacks some of the site's maximum doses")
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

// startOfFile reads at most some bytes of a file.
func startOfFile(name string, most int64) ([]byte, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, most))
}

func newAbsentAfterCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "absent-after --data DIR [TIME]",
		Short: "Show or set how long a phone may be silent, such as 36h, before its copies and shares are made again elsewhere",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return showSetting(cmd, dir, roster.SettingAbsentAfter, fmt.Sprintf("%.0fh", server.DefaultAbsentAfter.Hours()))
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.SetAbsentAfter(ctx, args[0]), "A phone now stops counting after %s of silence.", args[0])
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	return cmd
}

func showSetting(cmd *cobra.Command, dir, name, otherwise string) error {
	return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
		value, err := c.Setting(ctx, name)
		return confirm(cmd, err, "%s", verbatim(strings.TrimSpace(cmp.Or(value, otherwise))))
	})
}
