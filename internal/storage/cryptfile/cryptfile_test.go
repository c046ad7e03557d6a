package cryptfile

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"lifeboat/internal/storage/store"
)

var key = Key{1}

func encrypt(t testing.TB, content []byte, piece int) []byte {
	var file bytes.Buffer
	w := NewWriter(&file, key, "a")
	for part := range slices.Chunk(content, piece) {
		if _, err := w.Write(part); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func open(file []byte, key Key, name string) *io.SectionReader {
	r := NewReader(bytes.NewReader(file), int64(len(file)), key, name)
	return io.NewSectionReader(r, 0, r.Size())
}

func TestAnyRangeReadsBackAndNoneIsOnDisk(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, size := range []int{0, 1, contentSize - 1, contentSize, contentSize + 1, 16 * contentSize, 300_000} {
		content := make([]byte, size)
		_, _ = source.Read(content)
		file := encrypt(t, content, 1+random.IntN(10_000))
		if size > 16 && bytes.Contains(file, content[:16]) {
			t.Errorf("a file of %d bytes is readable", size)
		}
		r := open(file, key, "a")
		if size < 2*contentSize {
			if err := iotest.TestReader(r, content); err != nil {
				t.Fatal(err)
			}
		}
		for range 200 {
			off := random.IntN(size + 1)
			got := make([]byte, random.IntN(size-off+1))
			if n, err := r.ReadAt(got, int64(off)); n != len(got) || !bytes.Equal(got, content[off:off+n]) {
				t.Fatalf("%d bytes at %d of %d: got %d, %v", len(got), off, size, n, err)
			}
		}
	}
}

func TestEveryChangeIsDamageAndCostsOnlyItsBlocks(t *testing.T) {
	file := encrypt(t, make([]byte, 3*contentSize), 1000)
	flipped := slices.Clone(file)
	flipped[100] ^= 1
	swapped := slices.Concat(file[blockSize:2*blockSize], file[:blockSize], file[2*blockSize:])
	for what, r := range map[string]io.Reader{
		"a flipped bit": open(flipped, key, "a"), "swapped blocks": open(swapped, key, "a"), "a cut": open(file[:2*blockSize], key, "a"),
		"another key": open(file, Key{2}, "a"), "another name": open(file, key, "b"),
	} {
		if _, err := io.ReadAll(r); !errors.Is(err, store.ErrDamaged) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	if _, err := open(flipped, key, "a").ReadAt(make([]byte, 2*contentSize), contentSize); err != nil {
		t.Errorf("damage to the first block spoiled the others: %v", err)
	}
}

func BenchmarkRead2kB(b *testing.B) {
	r := open(encrypt(b, make([]byte, 1<<20), 1<<16), key, "a")
	into := make([]byte, 2000)
	for b.Loop() {
		_, _ = r.ReadAt(into, rand.Int64N(1<<19))
	}
}

func BenchmarkWrite(b *testing.B) {
	content := make([]byte, 1<<20)
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		w := NewWriter(io.Discard, key, "a")
		_, _ = w.Write(content)
		_ = w.Close()
	}
}
