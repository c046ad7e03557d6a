package handover

import (
	"bufio"
	"encoding/binary"
	"io"
	"iter"
	"math"
)

// severalMagic begins the file of a device that has been enrolled more than once.
const severalMagic = "lifeboat handover 3\n"

// Join makes one file of those of a device's enrolments, which may be in several sites.
func Join(files [][]byte) []byte {
	if len(files) == 1 {
		return files[0]
	}
	joined := []byte(severalMagic)
	for _, file := range files {
		joined = append(binary.BigEndian.AppendUint64(joined, uint64(len(file))), file...)
	}
	return binary.BigEndian.AppendUint64(joined, 0)
}

// Split undoes Join. Each file can be read until the next is asked for. It ends with ErrDamaged if any may be missing.
func Split(file io.Reader) iter.Seq2[io.Reader, error] {
	return func(yield func(io.Reader, error) bool) {
		in := bufio.NewReader(file)
		if start, _ := in.Peek(len(severalMagic)); string(start) != severalMagic {
			yield(in, nil)
			return
		}
		_, _ = in.Discard(len(severalMagic)) // it has been peeked at
		for {
			var size uint64
			if binary.Read(in, binary.BigEndian, &size) != nil || size > math.MaxInt64 {
				yield(nil, ErrDamaged)
				return
			}
			part := io.LimitReader(in, int64(size))
			if size == 0 || !yield(part, nil) {
				return
			}
			_, _ = io.Copy(io.Discard, part) // if that fails, so does the next read
		}
	}
}
