package codec

import "slices"

// squeezed is the format of a stored index or stored bodies under zstd. Unlike other formats, it stands for exactly the
// bytes that it was made of, so a hash of those still checks it.
const squeezed = 9

// maxSqueezed bounds what such data expands to.
const maxSqueezed = 16 << 20

// Squeeze compresses data that was encoded with the Quick effort. It takes a tenth of the time of the Best, and gives
// nearly three times the bytes. It returns any other data as it is.
func Squeeze(data []byte) []byte {
	if len(data) < minModelled || len(data) > maxSqueezed || data[0] != stored {
		return data
	}
	packed := zip(data)
	if packed[0] == zipped {
		packed[0] = squeezed
	}
	return packed
}

// Expand undoes Squeeze. It returns nil if the data is squeezed and malformed.
func Expand(data []byte) []byte {
	if len(data) == 0 || data[0] != squeezed {
		return data
	}
	size, frames, ok := cutUvarint(data[1:], maxSqueezed)
	if !ok {
		return nil
	}
	plain, err := unzipper().DecodeAll(frames, append(make([]byte, 0, 1+size), stored))
	if err != nil || len(plain) != 1+size {
		return nil
	}
	return slices.Clip(plain)
}
