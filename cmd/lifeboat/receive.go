package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
	"lifeboat/internal/service/handover"
	"lifeboat/internal/service/pieces"
	"lifeboat/internal/storage/kit"
)

func newReceiveCommand() *cobra.Command {
	var dir, kitPath string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "receive --data DIR FILE",
		Short: "Take in the file of a phone that cannot come",
		Long: "Take in what `lifeboat phone handover` or the app saved. It fills gaps under their seals, and stamps the phone's\n" +
			"own writes under its name. Nothing counts twice, however often the file or the phone comes.\n" +
			"It also takes the file of pieces that was saved at a mission's close.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			if info, err := file.Stat(); err == nil && info.IsDir() {
				return fmt.Errorf("%s is a folder; make a file of a phone's with `lifeboat phone handover`", args[0])
			}
			keys, err := fileKeys(file, kitPath)
			if err != nil {
				return err
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				received, err := c.Receive(ctx, file, keys)
				if err == nil && asJSON {
					return printJSON(cmd.OutOrStdout(), received)
				}
				return confirm(cmd, err, "%s", joined(received.Summary, "\n"))
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	cmd.Flags().StringVar(&kitPath, "kit", "", "the kit `FILE` that the phone last knew of; after a server's revocation or a change of kit, it opens the file of a phone that never knew this server")
	return cmd
}

// fileKeys gives the key of each enrolment in a file, or zeros where that needs no kit. The kit's secret stays in this process.
func fileKeys(file io.ReaderAt, kitPath string) (keys []byte, _ error) {
	if kitPath == "" || pieces.Is(bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64))) {
		return nil, nil
	}
	k, err := kit.Load(kitPath)
	if err != nil {
		return nil, err
	}
	var failure error
	fits := false
	for part, err := range handover.Split(io.NewSectionReader(file, 0, math.MaxInt64)) {
		var key handover.FileKey
		if err == nil {
			key, err = fileKey(part, k)
		}
		if keys, fits = append(keys, key[:]...), fits || err == nil; failure == nil || errors.Is(failure, handover.ErrOtherSite) {
			failure = err
		}
	}
	if fits { // the server says what becomes of the others
		return keys, nil
	}
	return nil, failure
}

func fileKey(file io.Reader, k *kit.Kit) (handover.FileKey, error) {
	lock, err := handover.ReadLock(file, k.Site())
	if err != nil || !lock.Private() {
		return handover.FileKey{}, err
	}
	key, err := lock.Unlock(nil, k.Root())
	if errors.Is(err, handover.ErrNeedsKit) {
		err = errors.New("that kit does not open the file: give the kit that the phone last knew of, which may be an older one; if this is it, the file is damaged")
	}
	return key, err
}
