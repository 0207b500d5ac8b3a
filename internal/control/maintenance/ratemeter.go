package maintenance

import (
	"math"
	"time"
)

// rateMeter is an exponential moving average of a rate.
type rateMeter struct {
	perSecond  float64
	sampleTime time.Time
}

func (r *rateMeter) addAmount(amount float64, now time.Time, timeConstant time.Duration) {
	r.perSecond = r.perSecond*math.Exp(
		-now.Sub(r.sampleTime).Seconds()/timeConstant.Seconds(),
	) + amount/timeConstant.Seconds()
	r.sampleTime = now
}
