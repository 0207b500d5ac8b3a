package rest

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
)

// This file converts float32 values with float64 arithmetic, whose 29 spare bits make most cases easy. It
// leaves the other cases to strconv (journal/protocol/rest-json.md).

const (
	// eachByte has the value 1 in each byte.
	eachByte  = 0x0101010101010101
	zeroBytes = '0' * eachByte
	// maxExactDigits is the length of the longest decimal that always fits in a uint64.
	maxExactDigits = 19
)

// exactPowers holds the powers of ten that a float64 represents exactly.
var exactPowers = [...]float64{
	1e0,
	1e1,
	1e2,
	1e3,
	1e4,
	1e5,
	1e6,
	1e7,
	1e8,
	1e9,
	1e10,
	1e11,
	1e12,
	1e13,
	1e14,
	1e15,
	1e16,
	1e17,
	1e18,
	1e19,
	1e20,
	1e21,
	1e22,
}

var integerPowers = [...]uint64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

// decimal is a JSON number, whose magnitude is mantissa * 10^exponent unless hasOverflow is set.
type decimal struct {
	// length is the number of bytes of its text, or 0 if the text does not start with a number.
	length      int
	mantissa    uint64
	exponent    int
	hasOverflow bool
}

// scanDigits appends the digits at text[index:] to mantissa, eight at a time, and returns their end.
func scanDigits(text []byte, index int, mantissa uint64) (int, uint64) {
	for index+8 <= len(text) {
		word := binary.LittleEndian.Uint64(text[index:]) ^ zeroBytes
		digitCount := bits.TrailingZeros64((word+0x76*eachByte|word)&(0x80*eachByte)) / 8
		// The shift drops the bytes after the digits. Each step then joins adjacent groups of digits.
		word <<= 64 - 8*digitCount
		word = (word*10 + word>>8) & 0x00ff00ff00ff00ff
		word = (word*100 + word>>16) & 0x0000ffff0000ffff
		mantissa = mantissa*integerPowers[digitCount] + (word*10000+word>>32)&0xffffffff
		if index += digitCount; digitCount < 8 {
			return index, mantissa
		}
	}
	for ; index < len(text) && text[index]-'0' <= 9; index++ {
		mantissa = mantissa*10 + uint64(text[index]-'0')
	}
	return index, mantissa
}

func scanNumber(text []byte) (number decimal) {
	if len(text) == 0 {
		return decimal{}
	}
	start := 0
	if text[0] == '-' {
		start = 1
	}
	// A leading zero is the whole integer part, so a digit after it is a syntax error for the caller.
	index, digitCount := start+1, 0
	if start == len(text) || text[start] != '0' {
		index, number.mantissa = scanDigits(text, start, 0)
		if digitCount = index - start; digitCount == 0 {
			return decimal{}
		}
	}
	if index < len(text) && text[index] == '.' {
		start = index + 1
		if index, number.mantissa = scanDigits(text, start, number.mantissa); index == start {
			return decimal{}
		}
		for number.exponent = start - index; digitCount == 0 && index-start > maxExactDigits && text[start] == '0'; {
			start++
		}
		digitCount += index - start
	}
	number.hasOverflow = digitCount > maxExactDigits
	if index < len(text) && text[index]|0x20 == 'e' {
		start = index + 1
		if start < len(text) && (text[start] == '-' || text[start] == '+') {
			start++
		}
		var magnitude uint64
		if index, magnitude = scanDigits(text, start, 0); index == start {
			return decimal{}
		}
		if number.hasOverflow = number.hasOverflow || index-start > 4; text[start-1] == '-' {
			number.exponent -= int(magnitude)
		} else {
			number.exponent += int(magnitude)
		}
	}
	number.length = index
	return number
}

// parseFloat32 returns the float32 nearest to the number that starts text. length is 0 unless it is finite.
func parseFloat32(text []byte) (value float32, length int) {
	number := scanNumber(text)
	if number.length == 0 {
		return 0, 0
	}
	if !number.hasOverflow && number.exponent <= 0 && number.exponent > -len(exactPowers) {
		// The quotient is within 2 units of the last place, so it rounds like the true value unless it is that
		// close to the midpoint of two float32 values. It is 0 or a normal float32.
		quotient := float64(number.mantissa) / exactPowers[-number.exponent]
		const midpoint, margin = 1 << 28, 4
		if math.Float64bits(quotient)%(2*midpoint)-(midpoint-margin) > 2*margin {
			var sign uint32
			if text[0] == '-' {
				sign = 1 << 31
			}
			return math.Float32frombits(math.Float32bits(float32(quotient)) | sign), number.length
		}
	}
	parsed, err := strconv.ParseFloat(string(text[:number.length]), 32)
	if err != nil {
		return 0, 0
	}
	return float32(parsed), number.length
}

// appendFloat32 appends the shortest decimal that parses to value.
func appendFloat32(text []byte, value float32) []byte {
	valueBits := math.Float32bits(value)
	// Adjacent values are 2^unitExponent apart. At fractionDigits digits, that is 1 to 10 units of the last one.
	unitExponent := int(valueBits>>23&0xff) - 150
	fractionDigits := -unitExponent*1233>>12 + 1
	// The products below are exact up to 12 digits. The lower neighbor of a power of two is nearer than the upper.
	if unitExponent >= 0 || fractionDigits > 12 || valueBits<<9 == 0 {
		return strconv.AppendFloat(text, float64(value), 'g', -1, 32)
	}
	unit := math.Float64frombits(uint64(1023+unitExponent)<<52) * exactPowers[fractionDigits]
	scaled := float64(valueBits&(1<<23-1)|1<<23) * unit
	digits := uint64(int64(scaled + 0.5))
	// At most one multiple of ten is nearer to value than to its neighbors. Whether there is one is unpredictable,
	// as are the sign and the length, so the code below has no branch on them.
	shorter := uint64(int64(scaled+unit/2)) / 10 * 10
	digits ^= (digits ^ shorter) & uint64(int64(math.Float64bits(math.Abs(float64(int64(shorter))-scaled)-unit/2))>>63)

	const digitCount = 16
	high, low := digits/1e8<<56, spreadDigits(digits%1e8)
	var padded [2 * digitCount]byte
	binary.LittleEndian.PutUint64(padded[:], high|zeroBytes)
	binary.LittleEndian.PutUint64(padded[8:], low|zeroBytes)
	point, end := digitCount-fractionDigits, digitCount-bits.LeadingZeros64(low)/8
	start := min(point-1, 7+bits.TrailingZeros64(high>>56|low<<8)/8)

	// Each part is copied at a fixed length, and the next part overwrites the excess.
	length := len(text)
	text = slices.Grow(text, len(padded))[:length+len(padded)]
	text[length] = '-'
	length += int(valueBits >> 31)
	binary.LittleEndian.PutUint64(text[length:], binary.LittleEndian.Uint64(padded[start:]))
	length += point - start
	text[length] = '.'
	binary.LittleEndian.PutUint64(text[length+1:], binary.LittleEndian.Uint64(padded[point:]))
	binary.LittleEndian.PutUint64(text[length+9:], binary.LittleEndian.Uint64(padded[point+8:]))
	if end <= point {
		return text[:length]
	}
	return text[:length+1+end-point]
}

// spreadDigits returns the eight decimal digits of value, one per byte, the first in the lowest byte.
func spreadDigits(value uint64) uint64 {
	word := value/10000 | value%10000<<32
	hundreds := word * 10486 >> 20 & 0x0000007f0000007f
	word = hundreds | (word-100*hundreds)<<16
	tens := word * 103 >> 10 & 0x000f000f000f000f
	return tens | (word-10*tens)<<8
}
