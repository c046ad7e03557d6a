package main

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/service/control"
	"lifeboat/internal/service/referral"

	"github.com/spf13/cobra"
)

func newAdmitCommand() *cobra.Command {
	var dir string
	var answers []string
	request := control.AdmitRequest{Patience: 10 * time.Second}
	cmd := &cobra.Command{
		Use:   "admit --data DIR --code CODE FILE",
		Short: "Take in a patient's record from another site, or an evacuation's whole pack",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			request.Answers = referral.ParseAnswers(answers)
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				admit := func(file io.Reader) (err error) {
					if request.File, err = io.ReadAll(io.LimitReader(file, referral.MostBytes+1)); err != nil {
						return err
					}
					admitted, err := c.Admit(ctx, request)
					if err != nil {
						return err
					}
					return printAdmitted(cmd.OutOrStdout(), admitted, request)
				}
				if pack, err := zip.OpenReader(args[0]); err == nil {
					defer pack.Close()
					return admitPack(cmd, &pack.Reader, admit)
				}
				return admit(file)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().StringVar(&request.Code, "code", "", "the `CODE` that the sender gave")
	cmd.Flags().StringVar(&request.Ward, "ward", "", "the ward whose board is to have the patient")
	cmd.Flags().StringArrayVar(&answers, "answer", nil, "whether a chart here is the patient's, as `WRISTBAND=same`, different or cannot_tell")
	cmd.Flags().BoolVar(&request.DryRun, "dry-run", false, "say what the file holds, and write nothing")
	_ = cmd.MarkFlagRequired("code") // the flag exists
	return cmd
}

// admitPack takes in every file of an evacuation's pack. One that fails keeps back no other.
func admitPack(cmd *cobra.Command, pack *zip.Reader, admit func(io.Reader) error) error {
	files := slices.DeleteFunc(pack.File, func(f *zip.File) bool { return path.Ext(f.Name) != ".referral" })
	if len(files) == 0 {
		return errors.New("that zip file has no referral in it")
	}
	failed := 0
	for _, f := range files {
		file, err := f.Open()
		if err == nil {
			err = errors.Join(admit(file), file.Close())
		}
		if err != nil {
			failed++
			tell(cmd, "%q: %v", f.Name, err)
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of the pack's %d files were not taken in; once that is mended, give the pack again, and none counts twice", failed, len(files))
	}
	return nil
}

func printAdmitted(w io.Writer, a control.Admitted, request control.AdmitRequest) error {
	t := newTable(w)
	t.row("%s, wristband %s.", a.Cover.Name, a.Patient)
	if a.Notice != "" {
		t.row("%s", a.Notice)
	}
	for _, chart := range a.Questions {
		switch {
		case chart.Answer != "":
		case request.DryRun:
			t.row("Is the chart of %s that of the referred patient, %s? Give --answer %s=same or different.", inWords(chart), inWords(a.Referred), chart.Wristband)
		default:
			t.row("Taken in apart from the chart of %s. If they are one patient, merge the two in the app.", inWords(chart))
		}
	}
	t.row("%s.", a.Text)
	for _, order := range a.Offers {
		t.row("Order offered, to continue from the chart in the app: %s", order)
	}
	if request.DryRun {
		t.row("Nothing was written. Would take in: %d of %d records.", a.New, a.Records)
		return t.Flush()
	}
	t.row("Records taken in: %d. Here already: %d.", a.New, a.Records-a.New)
	if request.Ward == "" && a.New == a.Records {
		t.row("No ward was given. Find the patient in the app, and move them to one.")
	}
	if a.Unsafe > 0 {
		t.row("Keep the file and its code: %d of these are not yet on three phones.", a.Unsafe)
	}
	return t.Flush()
}

func inWords(p referral.Person) string {
	details := words.Joined(", ", p.Name, p.Alias, p.Sex, words.Labelled("age", p.Age), words.Labelled("born", p.Born), p.BloodGroup, p.Complaint)
	return words.Joined(" ", p.Wristband, words.Around("(", details, ")"))
}
