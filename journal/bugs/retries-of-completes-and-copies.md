# K73: a retry was refused by its own work

**Found by** a tester (a model).

**How it showed.** The retry of a conditional Complete or copy that had taken effect got 404 or 412.

**Cause.** A Complete looked only at the key's present value. A copy first opened its source, which might have changed since.

**Fix.** A Complete also looks through the value's lineage. From format 4 a copy is named by its request alone, and a retry that its source refuses looks for that name.

**Test.** `TestARepeatedCompleteKnowsItsFileBehindConditionalWrites`, `TestTheRetryOfAConditionalCopyFindsItsWork`.
