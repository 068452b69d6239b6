package config

import "baton.example/baton/internal/proto/format"

// checkKnown refuses a config that may hold what this program would skip. It passes old levels, which a history goes through.
func checkKnown(level format.Level) error {
	if level <= format.Newest {
		return nil
	}
	return format.Check("the cluster", level)
}

func (e *editor) raiseFormat(level format.Level) error {
	if level == 0 {
		return nil
	}
	if err := require(level > e.Format, "the format can only rise"); err != nil {
		return err
	}
	if e.Format == 0 {
		if err := e.leaveFormat1(); err != nil {
			return err
		}
	}
	if e.Format < RevokedFormat && level >= RevokedFormat && e.Version > 1 {
		e.forgotRevoked = true
	}
	if e.Version == 1 && level >= FoundedFormat {
		e.Founded = level
	}
	if e.Format < format.Six && level >= format.Six {
		for s := range e.Servers() { // any of them may just have booted at another address
			marked := *s
			marked.HasFormer = true
			e.setServer(&marked)
		}
		e.doubtRestoredRules()
	}
	e.Format = level
	return checkKnown(level)
}
