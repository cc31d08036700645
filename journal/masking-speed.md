# The masker's speed

## Problem

Masking, compression and the checksum of a 2.5 KB capture took 26 µs on an idle machine (target 20), and
the whole agent 37 to 48 µs. Closing the leaks in `masking-leaks.md` made it worse: the profile showed 15%
in the two new tests of a key's name, which ran for every key of every message.

## Roofline

The core runs at 2.6 GHz and retires about 3.3 instructions per cycle on this code, so 1 µs is 8,600
instructions. The machine has no performance counters, and its load average was 70 to 570, so most
decisions used callgrind.

| Stage | Estimated floor | Now |
|---|---|---|
| About 150 JSON keys with their values | 70 instructions each: 1.2 µs | 34,000 instructions |
| About 22 words: 11 AES blocks each, and radix conversion | 600 each: 1.5 µs | 35,000 |
| Splitting text, headers, cookies, path, allocation | 2 µs | 50,000 |
| zstd level 1 with the dictionary, and the checksum | 5.5 µs, as measured | 5.5 µs |

The floor is about 10 µs. What remains above it is flat: bounds checks, and no source line above 2%.

## Changes

| Change | Gain |
|---|---|
| Overlap the FF1 rounds of up to 16 words, behind placeholders in the output | Four new words in a column: 1.73 to 0.82 µs, idle machine. That figure also has the cheaper ASCII radix conversion and the column's cached rule lookup. |
| Cache each (state, key) step in a hash table | Removed the name tests from the profile. Not timed alone. |
| Put the whole result in the cached step, and predict the next key from the last | Fastest batch with compression 29.5 and 30.6 to 19.2 and 19.3 µs, alternating at a load average of 130. The two were not measured apart. |
| All of the above, against the code before the leaks were closed | 26.2 to 26.8, to 21.4 to 21.7 µs. Every field: 58 to 44 µs. Agent at 4,000/s: 37 to 43, to 33 to 37 µs. Idle machine, three alternating runs. |
| Read JSON's common tokens without `jiter`, compare the predicted key in place, skip kept values without touching the path, and a branch-free prefilter | 137,000 to 118,600 instructions per capture; 21.4 to 21.7, to 19.0 to 19.4 µs, in separate runs on an idle machine |

Tokens did not change: a property test compares batched tokens with those computed alone, and the
mutation test compares the JSON reader's verdict with `jiter`'s.

## Wrong guesses and failures

- The hand-written JSON reader was expected to take 70 instructions per key, and takes 200, against 350
  before. Bounds checks on `&str` slices are an eighth of that.
- Replacing the multiplication of the round number by an addition saved 35 instructions of 12,600 and
  cost 250 elsewhere. Reverted.
- The agent's cost above the masker's hot loop, 4 to 21 µs, was expected in system calls. The kernel was
  3% of its profile and the control thread 1%. The rest is the same functions running more slowly, which
  points to cold caches and branch predictors after each sleep. That was not confirmed.
- Not tried: a negative zstd level, which would give up entropy coding; VAES; one batch for all fields
  of a form, an XML document or a row. Forms and XML are the slowest formats for that reason and for
  their allocations per value.

## Large exchanges

One exchange with two 8 MiB bodies held the only masking thread for 1.65 s in a development build, and
three of them shed 2,038 of 11,343 other requests.

| Option | Outcome |
|---|---|
| Mask in slices between small captures | Rejected on paper: the decoders are recursive, and would need to be resumable. |
| A second thread, with the ring's cursor held back until it finishes | Rejected on paper. It loses nothing in a crash, but three such exchanges fill 75% of the ring, which sheds sessions by itself. |
| A second thread that takes the capture out of the ring | Chosen. The commit lists the deferred captures, so a restart counts them and records their sessions' gaps. |

The price is that an overload of large exchanges drops single exchanges, not whole sessions.

## Forms and XML

A form's field has two to five words, too few to overlap their FF1 chains, and AES was 23% of its profile against 15% of JSON's. Both formats
now share one batch for the document, as JSON does. A form's value takes that path only if it is ASCII words, whose tokens keep their
lengths and need no escapes; a simple name is also looked up once and not twice.

| Billions of instructions for the benchmark's five sizes | Before | After |
|---|---|---|
| Form | 22.3 | 18.0 |
| XML | 17.1 | 15.3 |
| JSON, unchanged | 12.8 | 12.7 |

On an idle machine, 16 KiB forms went from 16, 18, 17 to 26, 25, 26 MB/s, and XML from 22, 21, 22 to 29, 27, 27.
The output for 4 MB of random forms and XML, with cards, dates, JWTs and escapes, was byte for byte that of the earlier binary.

Tokenized JSON did not get faster. Of a word's instructions, about a quarter are in the AES rounds, and the rest is spread over
parameters, radix conversion, splitting and zstd. With AES alone the floor is about 200 MB/s, five times the present rate. VAES would
shorten only that quarter, and was not built.

## Natural language

Every earlier corpus had random words, which no cache can help, so ordinary words bypassed the cache. Real text repeats a few
thousand words. The benchmark `natural_language` has 16 KiB responses of reviews with every value tokenized, and Zipf-distributed
words from a vocabulary of 50,000. Its target is 100 MB/s with compression. The second corpus is the 465,000 words of the Rust books,
repeated 17 times, which flatters a cache.

The machine's load average was 40 to 190 on 32 cores, and the same binary ran at two speeds about 1.7 times apart. The table has the range
of each run's fastest batch and of its median, in MB per CPU second, over three alternating runs. Valgrind crashed on this benchmark,
also before any change, so there are no instruction counts.

| Step, each on top of the last | Zipf, fastest | Zipf, median | Books, fastest | Books, median |
|---|---|---|---|---|
| Before | 22 to 39 | 21 to 23 | 24 to 33 | 15 to 22 |
| Cache each word's token, for any letter case | 37 to 44 | 22 to 36 | 63 to 78 | 35 to 62 |
| Loop over cached words without the span splitter, by arithmetic on 16 bytes | 72 to 86 | 54 to 77 | 78 to 133 | 43 to 99 |
| Find a block's words with SIMD, so that lookups do not depend on each other | 59 to 75 | 35 to 49 | 90 to 120 | 61 to 86 |
| Pack an entry into 16 bytes: 512 KiB in place of 1 MiB | 48 to 88 | 45 to 81 | 72 to 103 | 42 to 62 |
| Bypass the cache while words are random (three later runs) | 81 to 86 | 47 to 81 | 65 to 100 | 52 to 77 |

The first two steps are clear gains. The next two are within the noise: in the profile the word loop fell from 3.3 to 2.9 and 2.4 times the
cost of zstd's match finder. They were kept for that and for the memory. **The target was not reached on this machine.** About half of the
word loop waits for the cache's line, and words that miss take about as long as the loop.

A wrong guess was that a miss costs little. On random words the cache took 16 KiB bodies from 19 to 24, to 13 to 16 MB/s. With the bypass
they run at 18 to 22, so random words are still about 10% slower, and a column of four of them about 20%.

Tokens did not change. A property test compares cached with uncached tokens in the contexts that make a word part of a longer span, and
2.9 MB of the books gave the first release's output except for emoji. Not tried: VAES for the misses, and prefetching a block's lines.
