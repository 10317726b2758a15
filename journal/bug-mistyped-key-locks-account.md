# Every second mistyped key locked an account

**Found by** an independent review (a model).

**Cause.** `--rotate-key` took 64 hexadecimal digits, and half of all such values are curve points. A private key file has the same format, so pasting its
content instead of its public key also passed half of the time. Nobody can undo a rotation.

**Fix.** `--rotate-key` takes the new private key file. `--rotate-to-public-key` remains for an offline key. The signer of both libraries refuses a point outside the
subgroup of prime order, which leaves one wrong value in 16.

Admission does not repeat that check. It is a scalar multiplication, which a faulty authority could make the builder's one thread run for each update of its stream.

**Test.** `rotation_takes_the_new_private_key_file_and_refuses_most_mistyped_public_keys`.
