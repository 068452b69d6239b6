package config

import (
	"errors"

	"baton.example/baton/internal/proto/bucketpolicy"
)

//msgp:vartuple Policy PublicBlock

// Policy is a bucket's policy as it was sent, and the files that it makes public.
type Policy struct {
	Text   string
	Public []string // as from bucketpolicy.Parse
}

// NewPolicy fails as bucketpolicy.Parse does.
func NewPolicy(bucket, text string) (*Policy, error) {
	public, err := bucketpolicy.Parse(bucket, []byte(text))
	if err != nil {
		return nil, err
	}
	return &Policy{text, public}, nil
}

// PublicBlock is S3's public access block. The two fields for ACLs change nothing, since no ACL grants anything.
type PublicBlock struct{ BlockPublicAcls, IgnorePublicAcls, BlockPublicPolicy, RestrictPublicBuckets bool }

// ErrPolicyBlocked refuses a policy for a bucket that has BlockPublicPolicy.
var ErrPolicyBlocked = errors.New("the bucket's public access block has BlockPublicPolicy")

// IsPublic reports whether everybody may download some of the bucket's files.
func (o *Options) IsPublic() bool {
	restricted := o.PublicBlock != nil && o.PublicBlock.RestrictPublicBuckets
	return o.Policy != nil && len(o.Policy.Public) > 0 && !restricted
}

// Publishes reports whether everybody may download a file. It takes nil for a bucket that does not exist.
func (b *Bucket) Publishes(name string) bool {
	return b != nil && b.IsPublic() && bucketpolicy.Covers(b.Policy.Public, name)
}

// Take gives a bucket the tags, the policy or the public access block of other options.
func (o *Options) Take(what Removable, from *Options) error {
	switch what {
	case ItsTags:
		o.Tags = from.Tags
	case ItsPublicBlock:
		o.PublicBlock = from.PublicBlock
	case ItsPolicy:
		if from.Policy != nil && o.PublicBlock != nil && o.PublicBlock.BlockPublicPolicy {
			return ErrPolicyBlocked
		}
		o.Policy = from.Policy
	default:
		return errors.New("a bucket's " + string(what) + " is not set in this way")
	}
	return nil
}

// TakeOption adds a Take to a delta that is to follow c.
func (d *Delta) TakeOption(c *Config, b *Bucket, what Removable, from *Options) error {
	options := d.OptionsOf(b)
	before := options.Bulk()
	if err := options.Take(what, from); err != nil {
		return err
	}
	if err := c.CheckBulk(d, options.Bulk()-before); err != nil {
		return err
	}
	d.ChangeOptions(b, what, func(o *Options) { *o = options })
	return nil
}
