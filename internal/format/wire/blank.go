package wire

// Blank gives an empty message of the kind whose encodings start with some byte, or nil if there is none.
func Blank(kind byte) Message {
	if blank[kind] == nil {
		return nil
	}
	return blank[kind]()
}
