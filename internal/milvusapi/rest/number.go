package rest

import "strconv"

// decimal is a JSON number.
type decimal struct {
	// length is the number of bytes of its text, or 0 if the text does not start with a number.
	length int
}

func scanNumber(text []byte) decimal {
	index := 0
	for index < len(text) && (text[index]-'0' <= 9 || text[index] == '-' || text[index] == '+' || text[index] == '.' || text[index]|0x20 == 'e') {
		index++
	}
	return decimal{index}
}

func appendFloat32(text []byte, value float32) []byte {
	return strconv.AppendFloat(text, float64(value), 'g', -1, 32)
}
