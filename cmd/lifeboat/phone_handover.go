package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/service/handover"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/folder"
)

func newPhoneHandoverCommand() *cobra.Command {
	var dir, out string
	cmd := &cobra.Command{
		Use:   "handover --data DIR --out FILE",
		Short: "Save what a phone holds to a file that only this site's servers can read",
		Long: "For a phone that cannot come: send the file by any means, and give it to `lifeboat receive` or the console.\n" +
			"It needs no server, works whether or not the phone is running, and changes nothing on it.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := checkReplaceable(out); err != nil {
				return err
			}
			files, lacks := handoversOf(dir)
			if len(files) == 0 {
				return lacks
			}
			err := durable.WriteFile(out, handover.Join(files))
			if err == nil && lacks != nil {
				return fmt.Errorf("%s was saved, but has only part of what the phone holds; send it, and keep the phone: %w", out, lacks)
			}
			return confirm(cmd, err, "Saved %s. Only this site's servers can read it.", out)
		},
	}
	phoneDataFlag(cmd, &dir)
	requiredFlag(cmd, &out, "out", "the `FILE` to write")
	return cmd
}

// checkReplaceable lets a handover file take the place of an earlier one, and of nothing else, such as a kit.
func checkReplaceable(path string) error {
	existing, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer existing.Close()
	if info, err := existing.Stat(); err == nil && info.Mode().IsRegular() && (info.Size() == 0 || handover.Begins(existing)) {
		return nil
	}
	return fmt.Errorf("%s exists and is not a handover file; nothing was overwritten", path)
}

// handoversOf gives a file for each of a device's enrolments, and an error for all that those lack.
func handoversOf(dir string) (files [][]byte, lacks error) {
	enrolments, err := folder.Enrolments(dir)
	if err != nil {
		return nil, err
	}
	if len(enrolments) == 0 {
		return nil, fmt.Errorf("%s is not a phone's folder", dir)
	}
	for _, line := range folder.AbsentEnrolments(dir) {
		lacks = errors.Join(lacks, errors.New(line))
	}
	for _, enrolment := range enrolments {
		file, err := handoverOf(enrolment)
		if file != nil {
			files = append(files, file)
		}
		if err != nil {
			lacks = errors.Join(lacks, fmt.Errorf("%s: %w", enrolment, err))
		}
	}
	if len(files) == 0 && lacks == nil {
		return nil, phone.ErrNotEnrolled
	}
	return files, lacks
}

// handoverOf gives nothing for a store that has never joined a site, and both a file and an error for one that it read in part.
func handoverOf(dir string) ([]byte, error) {
	st, err := folder.ReadStore(dir, nil)
	if err != nil {
		return nil, err
	}
	defer st.Close()
	p, err := phone.Open(st, phone.Config{LeaveUnreadableWrites: true}) // its note of a new boot stays in memory
	switch {
	case errors.Is(err, phone.ErrNotEnrolled) && phone.LostIdentity(st):
		return nil, errors.New("it is damaged, or is a copy that was stopped, and no longer says which phone it is")
	case errors.Is(err, phone.ErrNotEnrolled):
		return nil, nil
	case err != nil:
		return nil, err
	}
	var file bytes.Buffer
	end, err := handover.Write(&file, p, clock.System()())
	if err != nil {
		return nil, err
	}
	if end.Unreadable > 0 {
		err = fmt.Errorf("%d parts could not be read from its disk", end.Unreadable)
	}
	return file.Bytes(), err
}
