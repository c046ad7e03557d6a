package main

import (
	"bytes"
	"fmt"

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
			file, err := handoverOf(dir)
			if err != nil {
				return err
			}
			err = durable.WriteFile(out, file)
			return confirm(cmd, err, "Saved %s. Only this site's servers can read it.", out)
		},
	}
	phoneDataFlag(cmd, &dir)
	requiredFlag(cmd, &out, "out", "the `FILE` to write")
	return cmd
}

func handoverOf(dir string) ([]byte, error) {
	if !folder.IsPhone(dir) {
		return nil, fmt.Errorf("%s is not a phone's folder", dir)
	}
	st, err := folder.ReadStore(dir)
	if err != nil {
		return nil, err
	}
	defer st.Close()
	p, err := phone.Open(st, phone.Config{LeaveUnreadableWrites: true}) // its note of a new boot stays in memory
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err = handover.Write(&file, p, clock.System()())
	return file.Bytes(), err
}
