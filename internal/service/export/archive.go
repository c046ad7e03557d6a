package export

import (
	"errors"
	"io"

	"lifeboat/internal/service/archive"
)

func writeArchive(w io.Writer, src Source, standing Standing) error {
	signer, ok := src.(archive.Source)
	if !ok {
		return errors.New("only a server can write an archive, since it must be signed")
	}
	return archive.Write(w, signer, standing.Detail)
}
