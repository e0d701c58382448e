-- Reconciliation queries over the tables of Books. A closing semicolon says that the order is decided.

-- Breaks
select l.entry, l.total, b.total from (select entry, sum(amount) total from ledger group by 1) l full join (select entry, sum(amount) total from bank group by 1) b using (entry) where l.total is distinct from b.total
select entry, ccy, sum(d) from (select entry, ccy::text, amount d from ledger union all select entry, ccy, -amount from bank) x group by 1, 2 having sum(d) <> 0
select case when l.entry is null then 'bank only' when b.id is null then 'ledger only' when l.amount = b.amount then 'match' when abs(l.amount - b.amount) <= 0.05 then 'near' else 'break' end as status, count(*), sum(coalesce(l.amount, 0) - coalesce(b.amount, 0)) from ledger l full join bank b on l.entry = b.entry and l.account = b.account group by 1 order by 1;
select l.book, l.entry, l.line from ledger l where not exists (select 1 from bank b where b.entry = l.entry and b.amount = l.amount)
select l.book, l.entry, l.line from ledger l left join bank b on b.entry = l.entry and b.ccy = l.ccy where b.id is null
select id from bank where entry not in (select entry from ledger)
select id from bank where account not in (select account from ledger)
select id from bank where account not in (select account from ledger where account is not null)
select id from bank where (entry, amount) not in (select entry, amount from ledger where book = 'ny')
select id from bank where (entry, amount) in (select entry, amount from ledger)
select count(*) from ledger l join bank b on l.ref = b.ref
select count(*), sum(l.amount), sum(b.amount) from ledger l join bank b on l.amount = b.amount
select count(*) from ledger l join bank b on l.amount = -b.amount and l.value_date between b.booked::date - 2 and b.booked::date + 2
select l.book, count(*), max(abs(l.amount - b.amount)) from ledger l join bank b on abs(l.amount - b.amount) < 0.5 group by 1
select count(*), count(b.id) from ledger l left join bank b on b.booked between l.posted - interval '1 hour' and l.posted + interval '1 hour'
select count(*), count(l.entry) from ledger l right join bank b on l.amount > b.amount + 150
select count(*) from ledger l where exists (select from bank b where b.amount > l.amount and b.booked < l.value_date - 30)
select count(*) from ledger l where not exists (select from bank b where b.amount between l.amount - 1 and l.amount + 1)
select entry, amount from ledger except select entry, amount::numeric(18,2) from bank
select account, ccy from ledger except all select account, ccy from bank
select account, ccy::text from ledger intersect all select account, ccy from bank
(select entry, account::text from ledger except select entry, account from bank) union all (select entry, account from bank except select entry, account from ledger)
select account from ledger union select account from bank union select parent from accounts order by 1 nulls first;
select ccy from ledger union select ccy from rates order by 1;
select value_date from ledger union select booked from bank
select posted from ledger union select booked from bank order by 1 desc limit 20;
select count(*), count(distinct x) from (select amount x from ledger union all select amount from bank union all select tier from accounts) u
select src, count(*), sum(x) from (select 'l' src, amount x from ledger union all select 'b', amount from bank) u group by src order by src;
select * from (select 'l' src, entry, amount from ledger union all select 'b', id, amount from bank) u order by amount desc nulls last, src, entry limit 15;
select u.src, a.tier, count(*) from (select 'l' src, account::text from ledger union all select 'b', account from bank) u join accounts a using (account) group by 1, 2
select entry, row_number() over (partition by entry order by src, n) from (select 1 src, entry, line::bigint n from ledger union all select 2, entry, id from bank) u
with l as (select *, row_number() over (partition by amount, ccy order by book, entry, line) n from ledger), b as (select *, row_number() over (partition by amount, ccy order by id) n from bank) select l.entry, b.id from l full join b on l.amount = b.amount and l.ccy = b.ccy and l.n = b.n
select a.entry, a.line, b.line from ledger a join ledger b on (a.book, a.entry) = (b.book, b.entry) and a.line < b.line and a.amount + b.amount = 0
select book, entry from ledger group by book, entry having sum(amount) <> 0 or count(*) filter (where reversed) > 1 or bool_or(amount is null)
select * from ledger natural join accounts
select account, ccy, l.amount, b.amount from ledger l join bank b using (account, ccy, entry)
select account, ccy::text, entry, count(*) from ledger l full join bank b using (account, ccy, entry) group by 1, 2, 3
select count(*) from ledger l join bank b on l.account is not distinct from b.account and l.entry = b.entry
select count(*) from ledger l join bank b on upper(trim(l.memo)) = upper(trim(b.narrative)) and l.entry = b.entry
select count(*) from ledger l join bank b on b.narrative like '%' || l.memo || '%' and l.entry = b.entry
select count(*) from ledger l join bank b on l.entry = b.entry or l.ref = b.ref
select count(*) from ledger l join bank b on l.posted = b.booked::timestamptz
select count(*) from ledger l join bank b on l.value_date = b.booked::date and l.account = b.account
select count(*) from ledger l join bank b on l.amount = b.score
select count(*) from ledger l join accounts a on l.line = a.tier and a.credit = l.amount
select count(*) from bank b join rates r on b.ccy = r.ccy and b.booked::date = r.day
select md5(string_agg(concat_ws('|', book, entry, line, amount, value_date), E'\n' order by book, entry, line)) from ledger
select book, sum(('x' || left(md5(entry::text), 8) > 'x8')::int) from ledger group by 1
select book, bit_xor(entry), bit_or(line), bit_and(entry) from ledger group by 1

select l.id, round(b.amount, 1), b.ref::text, round(l.amount), l.ref::text from (select * from bank where id % 9 > 0) l join (select * from bank where id < 400 union all select 401, 7, null, null, null, null, null, null, null) b using (entry)

-- Keys
select * from ledger where book = 'ny' and entry = 17
select * from ledger where book = 'ny' and entry in (1, 2, 3, 17, 40) and line in (1, 2)
select * from ledger where (book, entry, line) in (('ny', 3, 1), ('zürich', 9, 2), ('ldn', 20, 3), ('ny', 3, 1))
select * from ledger where book = 'ny' and entry = 17.0 and line = 1::bigint
select * from ledger where book = 'ny' and entry = 17.5 and line = 1
select * from ledger where book = 'ny' and entry = 17 and line = 100000
select * from ledger where book = null and entry = 1 and line = 1
select book, entry, line from ledger where (book, entry, line) > ('ldn', 100, 2) order by 1, 2, 3 limit 12;
select * from rates where ccy = 'EUR' and day = '2024-03-10'
select * from rates where ccy = 'EUR ' and day = timestamp '2024-03-10 00:00'
select * from rates where ccy in ('X', 'X  ', 'USD') and day in ('2024-03-09', '2024-03-10', '2024-03-11')
select * from rates where ccy = 'X'::text and day = timestamptz '2024-03-10 00:00'
select * from rates where ccy = 'X  '::text
select * from rates where ccy::text like 'X' or ccy like 'E%'
select * from accounts where account = 'acc-1 ' or account in ('acc-2', 'acc-é3', 'a much too long account name')
select * from accounts where account = 'acc-2 '::char(8)
select * from bank where id = any (array[1, 2, 3, null]) or id = -1
select * from bank where id in (select entry from ledger where amount > 90)
select b.* from (values (1), (2), (2), (null), (700)) v (id) left join bank b using (id)
select * from accounts a join (values ('acc-1', 1.5), ('nobody', 2)) v (account, w) using (account)
select min(id), max(id), count(*) from bank where id between 10 and 5

-- Added columns
select count(*), count(fee), sum(fee), avg(fee), min(channel), count(distinct channel) from ledger
select channel, count(*), sum(amount - coalesce(fee, 0)) from ledger group by channel order by channel;
select count(*) from ledger where fee is null and channel is null
select count(*) from ledger where fee > 0 or channel <> 'web'
select count(*) from ledger where channel not in ('web', 'atm')
select count(*) from ledger where channel is distinct from 'web'
select book, entry, line, fee from ledger order by fee desc, 1, 2, 3 limit 5;
select book, entry, line, fee from ledger order by fee, 1, 2, 3 limit 5;
select channel, sum(fee) s from ledger group by 1 order by s desc, 1 limit 2;
select account, channel, sum(fee) s from ledger group by 1, 2 order by s nulls first, 1, 2 limit 9;
select account, channel, count(fee) s from ledger group by 1, 2 order by s desc, 1, 2 limit 9;

-- Money
select ccy, sum(amount * fx), round(sum(amount * fx), 2), sum(round(amount * fx, 2)), avg(amount * fx) from ledger group by 1
select account, sum(amount * fx) / nullif(sum(amount), 0), sum(amount) / count(*), 100.0 * count(fee) / count(*) from ledger group by 1
select account, sum(amount) filter (where amount > 0) debit, -sum(amount) filter (where amount < 0) credit, sum(greatest(amount, 0)), sum(least(amount, 0)) from ledger group by 1
select account, sum(case when reversed then -amount else amount end), sum(case ccy when 'USD' then amount when 'EUR' then amount * 1.0825 else 0 end) from ledger group by 1
select sum(amount / 3), sum(amount / fx), sum(amount % 7), avg(amount / 100), max(amount / 7) from ledger
select entry, line, amount / 3, amount / fx, 1 / fx, amount / entry, entry / nullif(amount, 0), fee / amount from ledger where amount <> 0
select id, amount / 7, amount / 0.003, 1000000 / nullif(amount, 0), amount / nullif(entry, 0) from bank
select sum(credit), avg(credit), sum(credit * credit), max(credit), stddev(credit), sum(credit) / 3 from accounts
select tier, variance(credit), var_pop(tier), stddev_pop(credit) from accounts group by 1
select round(amount, -1), count(*) from ledger group by 1
select width_bucket(amount, -100, 100, 8), count(*), min(amount), max(amount) from ledger group by 1 order by 1;
select floor(amount / 25) * 25 bucket, count(*) from ledger group by bucket order by bucket;
select sign(amount), left(abs(amount)::text, 1), count(*) from bank group by 1, 2
select (amount * 100)::bigint, amount::int, amount::numeric(5,0), trunc(amount), amount::float8, amount::real, amount::text from ledger
select amount::numeric(3,2) from ledger
select sum(amount)::int, sum(entry)::smallint from ledger
select entry * 9223372036854775807 from ledger
select amount / (line - 1) from ledger
select case when line > 1 then amount / (line - 1) end from ledger
select round(amount * power(1 + 0.05 / 12, line), 6), round(ln(fx), 10), exp(fx), sqrt(fx), log(fx), fx ^ 2, power(fx, 0.5) from ledger where entry < 20
select round(exp(sum(ln(rate))), 8) from rates where ccy = 'EUR'
select to_char(amount, 'FM999,999,990.00'), to_char(amount, '9999.9'), to_char(amount, 'S0000.00'), to_char(entry, 'FM000000'), to_char(amount, '999.99MI') from ledger
select to_char(amount, '999.99PR'), to_char(amount, 'FM990.00PR') from ledger
select replace('1,234.50', ',', '')::numeric, ' 12 '::int, '1e2'::numeric, '+.5'::numeric(4,2), '-0.00'::numeric, 't'::bool, 'off'::boolean
select narrative::numeric from bank
select case when narrative ~ '^-?[0-9]+$' then narrative::numeric end from bank
select l.book, sum(l.amount * r.rate) from ledger l join rates r on r.ccy = l.ccy and r.day = l.value_date group by 1
select l.entry, l.line, l.amount * (select rate from rates r where r.ccy = l.ccy and r.day <= l.value_date order by day desc limit 1) from ledger l where book = 'ny'
select l.entry, l.line, r.day, r.rate from ledger l left join lateral (select * from rates r where r.ccy = l.ccy and r.day <= l.value_date order by day desc limit 2) r on true where book = 'ldn'
with spans as (select ccy, rate, day, lead(day, 1, 'infinity') over (partition by ccy order by day) until from rates) select l.ccy, sum(amount * rate), count(*) from ledger l join spans s on s.ccy = l.ccy and l.value_date >= s.day and l.value_date < s.until group by 1

-- Times
select posted::date, count(*), sum(amount) from ledger group by 1 order by 1;
select count(*) from ledger where posted::date = '2024-03-10'
select count(*) from ledger where posted >= '2024-03-10' and posted < date '2024-03-10' + 1
select count(*) from ledger where posted between '2024-03-10 02:30' and '2024-03-31 01:30 Europe/London'
select count(*) from ledger where date_trunc('day', posted) = '2024-03-10' or date(posted) in ('2024-03-11', '2024-02-29')
select count(*) from bank where booked < timestamptz '2024-03-10 07:00+00' and booked > date '2024-03-01'
select count(*) from ledger where value_date < timestamp '2024-03-10 00:00:01' and value_date >= timestamptz '2024-03-01 00:00:01+00'
select date_trunc('week', posted), date_trunc('hour', posted), date_trunc('quarter', value_date), date_trunc('day', posted, 'Asia/Tokyo'), count(*) from ledger group by 1, 2, 3, 4
select (posted at time zone 'America/New_York' + interval '7 hours')::date, count(*) from ledger group by 1
select posted at time zone 'Europe/London' at time zone 'Asia/Tokyo', posted at time zone 'EST', posted at time zone '+03', posted at time zone 'UTC+3', posted at time zone 'CET' from ledger
select posted at time zone interval '-08:00' from ledger
select posted + interval '1 day', posted + interval '24 hours', posted - interval '1 month', posted + line * interval '15 min', posted - value_date from ledger
select extract(epoch from posted - value_date) / 3600, extract(timezone from posted), extract(timezone_hour from posted), extract(isodow from posted), extract(julian from value_date), extract(century from posted) from ledger
select (date_trunc('month', value_date) + interval '1 month - 1 day')::date, count(*) from ledger group by 1
select to_char(posted, 'YYYY-MM-DD"T"HH24:MI:SS.MSOF'), to_char(value_date, 'IYYY-"W"IW'), to_char(value_date, 'FMDay, DDth FMMonth YYYY'), to_char(posted, 'YYYY"Q"Q'), to_char(posted, 'HH12:MI am') from ledger
select to_date(to_char(value_date, 'DD/MM/YYYY'), 'DD/MM/YYYY') = value_date, to_timestamp('20240310 023000', 'YYYYMMDD HH24MISS'), to_date('10-MAR-24', 'DD-MON-YY') from ledger
select to_timestamp(floor(extract(epoch from posted) / 900) * 900), count(*) from ledger group by 1
select date_bin('6 hours', posted, '2024-01-01'), count(*) from ledger group by 1
select avg(posted - value_date), max(posted - value_date), min(age(posted, value_date)), sum(posted - value_date) from ledger
select percentile_cont(0.5) within group (order by posted - value_date), percentile_disc(0.9) within group (order by posted) from ledger
select case when date '2024-04-30' - value_date <= 30 then '0-30' when date '2024-04-30' - value_date <= 60 then '31-60' else '60+' end, count(*) from ledger group by 1
select d::date, count(l.entry), coalesce(sum(amount), 0) from generate_series(date '2024-03-01', date '2024-03-31', interval '1 day') d left join ledger l on l.value_date = d::date group by 1 order by 1;
select d from generate_series(timestamptz '2024-03-09 22:00', '2024-03-10 06:00', '1 hour') d where not exists (select from ledger where posted >= d and posted < d + '1 hour')
select n from generate_series((select min(id) from bank), (select max(id) from bank)) n except select id from bank
select account, n from accounts, generate_series(1, tier) n
select account, generate_series(opened, opened + 2, '1 day')::date from accounts
select ccy, d::date from (select ccy, min(day) a, max(day) z from rates group by 1) r cross join lateral generate_series(a, z, interval '1 day') d except select ccy, day from rates
select count(*) from ledger where (posted, posted + interval '2 days') overlaps (timestamptz '2024-03-10', timestamptz '2024-03-12')
select count(*) from ledger where (value_date, interval '3 days') overlaps (date '2024-03-12', date '2024-03-10')
select interval '1-2', interval 'P1Y2M3DT4H', interval '1.5 days', interval '1 week ago', interval '100:00', interval '2 days' / 7, interval '1' day * 2.5
select date 'epoch', timestamp 'infinity' > now(), date '20240310', date 'March 10, 2024', timestamp '2024-03-10T02:30:00Z', timestamptz '2024-11-03 01:30', timestamp '2024-03-10 24:00'
select date '2024-02-30'
select make_date(2024, line, 1), make_interval(days => line), make_interval(hours => 2, mins => line) from ledger

-- Windows
select account, entry, line, sum(amount) over (partition by account order by posted, book, entry, line) from ledger
select entry, line, sum(amount) over (order by book, entry, line), sum(amount) over (), count(*) over (), amount / nullif(sum(amount) over (partition by ccy), 0) from ledger
select value_date, sum(amount) over (order by value_date), count(*) over (order by value_date desc nulls last), max(memo) over (order by value_date) from ledger
select value_date, sum(sum(amount)) over (order by value_date), avg(sum(amount)) over (order by value_date rows 6 preceding), rank() over (order by count(*) desc) from ledger group by 1
select posted, sum(amount) over (partition by ccy order by posted range between interval '3 days' preceding and current row), count(*) over (order by value_date range between '1 day' following and '1 week' following) from ledger
select amount, count(*) over (order by amount range between 0.5 preceding and 0.5 following), min(entry) over (order by amount desc range between 10 preceding and 1 preceding) from ledger
select id, sum(amount) over (order by id rows between current row and unbounded following), last_value(id) over (order by id rows between unbounded preceding and unbounded following), nth_value(amount, 3) over (order by id) from bank
select id, sum(amount) over (order by id rows between 5 preceding and 2 preceding), max(narrative) over (order by id rows between 1 following and 40 following), first_value(id) over (order by id rows between 2 following and 3 following) from bank
select id, sum(amount) over (order by id rows between 2 preceding and 2 following exclude current row) from bank
select id, count(*) over (partition by ccy order by entry / 10 range between unbounded preceding and unbounded following exclude group), sum(amount) over (order by entry groups between 1 preceding and 1 following exclude ties) from bank
select id, first_value(id) over w, last_value(id) over w, nth_value(id, 2) over w from bank window w as (order by id rows between 1 preceding and 1 following exclude current row)
select id, lag(amount, 2, 0) over w, lead(narrative, 1, '-') over w, amount - lag(amount) over w, lag(id, -1) over w, lag(id, (id % 3)::int) over w from bank window w as (order by id)
select id, ntile(7) over w, percent_rank() over w, cume_dist() over w, dense_rank() over (order by ccy) from bank window w as (order by id)
select id, string_agg(ccy, ',') over (partition by entry order by id), bool_and(amount > 0) over (partition by account), stddev(amount) over (partition by ccy), count(*) filter (where amount > 0) over (order by id) from bank
select id + 1, next - 1 from (select id, lead(id) over (order by id) next from bank) x where next > id + 1
select min(id), max(id), count(*) from (select id, id - row_number() over (order by id) g from bank) x group by g
select account, s, count(*) from (select account, sum(fresh) over (partition by account order by id) s from (select account, id, case when booked - lag(booked) over (partition by account order by id) < '5 days' then 0 else 1 end fresh from bank) a) b group by 1, 2
select id, max(amount) over (partition by g) from (select id, amount, count(amount) over (order by id) g from bank) x
select distinct on (account) account, entry, line, posted from ledger order by account, posted desc nulls last, book, entry, line;
select distinct on (ccy, value_date) ccy, value_date, amount from ledger order by value_date, ccy, amount desc;
select account, id from (select *, row_number() over (partition by account order by amount desc nulls last, id) n from bank) x where n <= 3
select account, id, n from (select *, rank() over (partition by account order by ccy) n from bank) x where n < 3
select account, id, n from (select *, dense_rank() over (partition by account order by booked::date desc) n from bank) x where n = 2
select id, n from (select id, row_number() over (order by amount, id) n from bank) x where n between 100 and 110
select distinct account, first_value(amount) over (partition by account order by id), count(*) over (partition by account) from bank
select id from bank order by row_number() over (order by ccy desc, id) limit 10;
select id, ccy from bank order by ccy fetch first 3 rows with ties
select entry from ledger order by entry desc offset 2 fetch first 4 rows with ties
select id from bank order by id limit (select count(*) / 100 from bank);
select id from bank order by id offset (select max(tier) from accounts) limit 3;

-- Groups
select book, ccy, grouping(book, ccy), sum(amount), count(distinct account) from ledger group by rollup (book, ccy) order by 1, 2, 3;
select coalesce(book, 'ALL'), date_trunc('month', value_date), sum(amount) from ledger group by cube (book, date_trunc('month', value_date)) having sum(amount) > 0
select book, ccy, reversed, count(*) from ledger group by book, grouping sets ((ccy), (reversed), ())
select book, sum(amount), rank() over (partition by grouping(book) order by sum(amount)) from ledger group by rollup (book)
select count(*), sum(amount) from ledger where false group by grouping sets ((), (), (book))
select count(distinct account), count(distinct (account, ccy)), count(distinct posted::date), sum(distinct amount), avg(distinct line), count(*), max(memo) from ledger
select book, count(distinct account), count(*), sum(amount), avg(amount), min(posted), max(memo), bool_or(reversed), count(fee) from ledger group by 1
select book, count(distinct account) filter (where amount > 0), count(*) filter (where reversed), sum(case when reversed then amount else 0 end) from ledger group by 1
select count(distinct account), count(*), sum(amount), avg(entry), stddev(amount) from ledger where entry < 0
select ccy, count(distinct ccy), count(*), sum(distinct line), avg(line) from ledger group by ccy
select account, string_agg(distinct ccy, '/' order by ccy desc), string_agg(entry::text, ',' order by entry, line, book) from ledger group by 1
select ccy, percentile_cont(0.5) within group (order by amount), percentile_disc(0.25) within group (order by amount desc), mode() within group (order by account), count(*) from ledger group by 1
select percentile_cont(0.99) within group (order by score), percentile_cont(0) within group (order by score desc), percentile_disc(1) within group (order by narrative) filter (where id < 100), mode() within group (order by amount desc), sum(amount) from bank
select percentile_cont(0.5) within group (order by amount), mode() within group (order by ccy), count(*) from bank where id < 0
select percentile_cont(null) within group (order by amount), percentile_disc(0) within group (order by amount) from bank
select percentile_cont(1.5) within group (order by amount) from bank
select tier, percentile_disc(tier / 10.0) within group (order by credit) from accounts group by tier
select a.account, a.name, count(l.entry), sum(l.amount) from accounts a left join ledger l using (account) group by a.account
select account, amount, count(*), min(id), max(id) from bank group by 1, 2 having count(*) > 1 order by 3 desc, 1, 2;
select account from ledger group by 1 having sum(amount) > (select avg(s) from (select sum(amount) s from ledger group by account) x)
select n, count(*) from (select entry, count(*) n from ledger group by 1) x group by n order by n;
select account, ccy, sum(amount) s from ledger group by 1, 2 order by abs(sum(amount)) desc nulls last, 1, 2 limit 10;
select account, ccy, sum(amount) s from ledger group by 1, 2 having count(*) > 3 order by s, 1, 2 limit 10 offset 3;
select reversed, ref is null, count(*), every(amount > -100), min(value_date), max(ref::text) from ledger group by 1, 2
select round(corr(amount, entry)::numeric, 8), regr_count(amount, entry), round(regr_r2(amount, entry)::numeric, 8), round(regr_avgx(amount, entry)::numeric, 8), round(regr_avgy(amount, entry)::numeric, 8), round(regr_sxx(amount, entry)::numeric), round(regr_sxy(amount, entry)::numeric), round(regr_syy(amount, entry)::numeric) from ledger
select account, (select regr_count(amount, id) from bank b where b.account = a.account and id < 30) from accounts a
select sum(score), avg(score), min(score), max(mid), sum(mid) from bank, rates where rates.day = '2024-03-10' and id < 50

-- Subqueries and hierarchies
select account, (select sum(amount) from ledger l where l.account = a.account) - (select coalesce(sum(amount), 0) from bank b where b.account = a.account), exists (select from accounts c where c.parent = a.account) from accounts a
select id from bank b where amount > (select avg(amount) + stddev(amount) from bank c where c.ccy = b.ccy)
select id, (select count(*) from bank c where c.account = b.account and c.id <= b.id), (select sum(amount) from bank c where c.id < b.id) from bank b
select id from bank b where booked = (select max(booked) from bank where account = b.account)
select id, (select amount from ledger where entry = b.entry) from bank b
select account from accounts a where not exists (select from (select distinct ccy from rates) c where not exists (select from ledger l where l.account = a.account and l.ccy = c.ccy))
select id, amount > all (select amount from ledger l where l.entry = b.entry), ccy = any (select ccy from ledger l where l.entry = b.entry) from bank b
select a.account, t.* from accounts a, lateral (select count(*) n, max(amount) m from bank b where b.account = a.account having count(*) > 20) t
select id, v.k, v.x from bank, lateral (values ('amount', amount), ('entry', entry)) v (k, x) where id < 20
select id, net, net * 2 from bank cross join lateral (select amount - 1 as net) n where net > 0
select a.account, p.name, g.name from accounts a left join accounts p on p.account = a.parent left join accounts g on g.account = p.parent
select a.account, x.one, x.c from accounts a left join (select account, 1 one, coalesce(ccy, '?') c from bank where id < 15) x using (account) where x.one is null or x.c <> 'USD'
with recursive n (i) as (select 1 union all select i + 1 from n where i < 100) select sum(i), count(*) from n
with recursive tree as (select account, account::text path, 0 depth from accounts where parent is null union all select c.account, path || '/' || c.account, depth + 1 from accounts c join tree on c.parent = tree.account) select * from tree order by path;
with recursive up (account, ancestor) as (select account, parent from accounts union select up.account, a.parent from up join accounts a on a.account = up.ancestor) select ancestor, count(*), sum(l.amount) from up join ledger l using (account) group by 1
with recursive days (d) as (select min(value_date) from ledger where value_date > '2024-01-01' union all select d + 1 from days where d < '2024-03-31') select d from days where d not in (select day from rates where ccy = 'EUR')
with recursive loan (m, balance) as (values (0, 1000.00::numeric) union all select m + 1, round(balance * 1.01 - 88.85, 2) from loan where m < 12) select * from loan order by m;
with recursive forever (i) as (select 1 union all select i + 1 from forever) select i from forever limit 5
with recursive ring (i) as (select 0 union select (i + 3) % 10 from ring) select a.i, b.i from ring a join ring b on a.i = b.i + 1
with recursive chain as (select id, entry, 1 hops from bank where id < 10 union all select b.id, b.entry, hops + 1 from chain c join bank b on b.id = c.entry where hops < 5) select * from chain
with recursive a as (select 1 x), b (y) as (select x from a union all select y + x from b, a where y < 4) select * from b
with recursive r (i) as (select 1 union all select i + 0.5 from r where i < 3) select * from r
with recursive r (i) as (select 1 union all select a.i from r a, r b) select * from r
with recursive r (i) as (select i from r union all select 1) select * from r
with t as materialized (select account, sum(amount) s from ledger group by 1) select a.account, count(b.account) from t a left join t b on b.s > a.s group by 1
with top as (select * from bank order by amount desc nulls last, id limit 20) select (select sum(amount) from top), count(*) from ledger where entry in (select entry from top)

with recursive numbered as (select amount, row_number() over (order by id) n from bank where id < 90), floor (n, balance) as (select 0::bigint, 0::numeric union all select x.n, greatest(0, balance + x.amount) from floor f join numbered x on x.n = f.n + 1) select * from floor
with recursive r (i, s) as (select 1, 0::bigint union all select i + 1, (select count(*) from bank where id < i * 10) from r where i < 4) select * from r
with recursive r (i) as (select id from bank where id < 9 union all (with w as (select i from r order by i limit 2) select a.i + b.i from w a, w b where a.i < 60)) select * from r
with recursive r (i) as (select 2 union select 2 union select 3) select * from r
select count(*), sum(amount) from ledger where amount > (select avg(amount) from bank) and value_date < (select max(day) from rates)
select entry, line, amount - (select min(credit) from accounts), (select max(narrative) from bank), (select max(posted - value_date) from ledger) from ledger where fee >= (select sum(amount) from bank where id < 0) or line = 1
select count(*) from ledger where entry < 0 and amount > 1 / (select count(*) from bank where id < 0)
select a.account, n, o from accounts a left join generate_series(tier, 1, -1) with ordinality s (n, o) on n <> 2
select id, part, o from bank, unnest(regexp_split_to_array(narrative, '\d*')) with ordinality s (part, o)
select account, (select sum(x) from generate_series(0.5, tier, 0.75) x) from accounts
select account, b.id from accounts a, lateral (select id from bank where account = a.account order by id limit tier) b
select id, (booked, booked + entry * interval '1 hour') overlaps (timestamp '2024-03-10', case when amount > 0 then timestamp '2024-03-09' when amount < 0 then booked end) from bank

-- Text
select memo, length(memo), upper(memo), lpad(memo, 6, '·'), reverse(memo), position('ü' in memo), memo < 'Z', memo collate "C" >= 'é', ascii(memo) from ledger
select count(*) filter (where memo like 'INV-%'), count(*) filter (where memo ilike '%zür%'), count(*) filter (where memo like '%-__'), count(*) filter (where memo not like '%a%b%'), count(*) filter (where memo like '%'), count(*) filter (where memo like '%本%') from ledger
select count(*) filter (where narrative like '%7%'), count(*) filter (where narrative like '%7'), count(*) filter (where narrative like '%%2%/%'), count(*) filter (where narrative like '%1I%'), count(*) filter (where narrative like '%INV-_7%') from bank
select count(*) from bank where narrative similar to '(INV|CRN)-[0-9]+%' or narrative like any (array['%buy%', 'é%'])
select substring(narrative from '[0-9]+'), regexp_replace(narrative, '(\w+)-(\d+)', '\2:\1'), regexp_count(narrative, '[0-9]'), regexp_instr(narrative, '\d'), split_part(narrative, '/', 2), narrative ~* '\minv\M' from bank
select (regexp_match(narrative, '([A-Z]+)-(\d+)'))[2], (string_to_array(narrative, '/'))[1], (regexp_split_to_array(narrative, '[-/]'))[2] from bank
select id, part from bank, regexp_split_to_table(narrative, '[-/]') part
select id, unnest(string_to_array(narrative, '/')) from bank
select id, string_to_table(narrative, '-') from bank
select ccy || '|', length(ccy), ccy = 'X', ccy::varchar || '|', concat(ccy, '|'), rpad(ccy, 4, '*'), nullif(ccy, 'X'), coalesce(ccy, 'none') from ledger
select format('%s/%s %L', book, entry, memo), quote_nullable(memo), quote_nullable(amount), quote_literal(entry), concat_ws(',', reversed, posted, ref), nullif(trim(memo), '') from ledger
select translate(memo, 'üé', 'ue'), encode(convert_to(memo, 'UTF8'), 'hex'), encode(sha256(memo::bytea), 'hex'), convert_from(convert_to(memo, 'UTF8'), 'UTF8') from ledger where memo not like '%\\%'
select encode(sha512(convert_to(memo, 'UTF8')), 'hex'), md5(memo)::uuid, ref::text, replace(ref::text, '-', '')::uuid = ref from ledger
select memo from ledger order by lower(memo) desc, memo, entry limit 30;
select count(*) from ledger where ref in ('00000000-0000-0001-0000-000000000002', '00000000-0000-0003-0000-000000000001') or memo between 'INV' and 'INV-3'
select int4(line), int8(amount), float8(amount), text(entry), numeric '1.5' from ledger

-- Arrays
select entry, array_agg(line order by book, line), array_agg(memo order by book, line), array_agg(distinct ccy), array_agg(reversed order by book, line), array_agg(distinct posted), array_agg(distinct ref) from ledger group by 1
select account, array_agg(amount order by id) filter (where amount > 50), coalesce(array_agg(booked order by id desc) filter (where id < 30), '{}'), array_agg(distinct amount / 3) from bank group by 1
select account, (array_agg(amount order by id desc))[1], (array_agg(narrative order by id))[2], (array_agg(booked order by id))[0], pg_typeof(array_agg(entry))::text from bank group by 1
select account, array_to_string(array_agg(narrative order by id), ';'), array_to_string(array_agg(amount order by id), ' ', '-'), cardinality(array_agg(id)), array_length(array_agg(distinct ccy), 1), array_agg(id order by id)::text from bank group by 1
select array_agg(id), string_agg(ccy, '') from bank where id < 0
select percentile_cont(array[0.25, 0.5, 0.75]) within group (order by amount), percentile_disc(array[0.1, null]) within group (order by booked) filter (where id < 0), percentile_disc('{0,1}'::float8[]) within group (order by narrative) from bank
select account, array(select id from bank b where b.account = a.account order by amount desc, id), (select string_agg(ccy, '/') from (select ccy from bank b where b.account = a.account order by id desc limit 5) x) from accounts a
select entry, string_agg(id::text, ',') from (select * from bank order by id desc) x group by entry
select entry from ledger group by 1 having 'EUR' = any (array_agg(ccy::text)) and 3 > all (array_agg(line))
select id, '2024' = any (string_to_array(narrative, '/')), 'a' <> all (string_to_array(narrative, null)), string_to_array(narrative, ''), regexp_match(narrative, '(i)nv-(x)?', 'i'), regexp_split_to_array(narrative, '\s+') from bank
select x.entry, v, n from (select entry, array_agg(amount order by id) a from bank group by 1) x, unnest(a) with ordinality u (v, n)
select x.entry, v from (select entry, array_agg(booked) filter (where id < 500) a from bank group by 1) x left join unnest(a) v on true
select entry, unnest(array_agg(score)) from bank group by 1
select l.entry from (select entry, array_agg(distinct account::text) a from ledger group by 1) l join (select entry, array_agg(distinct account) a from bank group by 1) b using (entry) where l.a <> b.a
select a, count(*) from (select array_agg(distinct ccy) a from bank group by entry) x group by a
select id, array[id, entry], array[amount, 1, null], array[narrative, 'NULL', '　'], (array[ccy, account])[(id % 3)::int], array_agg(id) over (order by id rows 2 preceding), case when id > 9 then array[booked] end from bank

select string_agg(ccy, ',' order by id), string_agg(account, '' order by id desc), count(*), sum(amount), count(distinct ccy), array_agg(distinct entry order by entry desc) from bank
select string_agg(ccy, narrative order by id) filter (where entry > 5), string_agg(ref::text::bytea, '\x00' order by 10 / entry, id) filter (where entry <> 0) from bank group by account
select ccy, string_agg(id::text, ',' order by id), percentile_cont(0.5) within group (order by id) from bank group by rollup (ccy)
select entry, string_agg(x.n::text, ',') from (select entry, id n from bank order by id desc limit 300) x group by 1
select id, amount / nullif(sum(amount) over (partition by ccy, entry % 2), 0), count(*) filter (where amount > 0) over (), max(narrative) over (partition by amount), avg(score) over (partition by score), sum(case when id > 5 then amount else 0 end) over (partition by account) from bank
select generate_series(1, count(*) % 4), ccy from bank group by ccy
with recursive r (i) as (select 1 union all select i + 1 from r where i < 3), s (j) as (select i from r union all select j * 10 + i from s, r where j < 100) select * from s
with recursive r (i) as (select 1 union all (with recursive q (k) as (select i from r union all select k + 1 from q where k % 3 > 0) select max(k) + 1 from q having max(k) < 20)) select * from r
select count(*) from bank where booked > (select max(posted) - interval '20 days' from ledger) and ccy = (select min(ccy) from rates) and amount <> (select min(credit) from accounts)
select count(*) from rates where ccy > (select min(ccy) from bank) and mid < (select avg(score) + 2 from bank) and day in (select booked from bank)
select count(*) from ledger l join bank b on l.entry = b.id and l.value_date = b.booked::date
with recursive walk (account, path) as (select account, array[account::text] from accounts union all select a.parent, path || a.parent from walk w join accounts a using (account) where a.parent <> all (path)) select * from walk
select id, entry || array[1, 2], array[narrative] || string_to_array(account, '-'), array_append(string_to_array(ccy, 'S'), 'x y'), array[id] || entry, '{}'::int[] || entry, array[id, entry]::text[], '{1, 2}'::numeric(4,1)[] from bank

-- Pictures and patterns
select to_timestamp('2024-03-10 03:00 PM', 'YYYY-MM-DD HH24:MI AM'), to_timestamp('20240310123000123456', 'YYYYMMDDHH24MISSMSUS'), to_timestamp('2024 1:2:3.004.000005', 'YYYY HH24:MI:SS.MS.US'), to_date('1st Mar 2024', 'DDth Mon YYYY')
select to_timestamp('2024-03-10 13:00 PM', 'YYYY-MM-DD HH24:MI AM')
select to_date('2024 1 2', 'YYYY MM MM')
select to_char(posted, 'DDSP MSth US FF2'), to_char(amount, '999.'), to_char(amount, 'FM999.'), to_char(amount::float8 / 8, '990.99'), to_char(fx::real * 1000, '9990.9999'), to_char(fx::float8, 'FM0.99999999999999999999') from ledger
select to_char(1e20::float8, '999999999999999999999.99'), to_char(2.5::float8, '9'), to_char(1.005::float8, '9.99'), to_char(0.1::float8, '0.99999999999999999999'), interval '1:2.5', interval '1 day -1:02:03.5'
select (regexp_match(narrative, '(\d+?)(\d*)'))[2], substring(narrative from 'N*?([0-9]{1,3})'), regexp_replace(narrative, '\w+.*?\d', '#'), regexp_replace(narrative, '[A-Z?]+?-|\d+', '#', 'g'), substring(narrative from '-(.*?)/'), narrative ~ '\x49NV', 'Ab' ~ '\x41b' from bank

-- Mistakes
select account, amount from ledger group by account
select entry from ledger, bank
select * from ledger where amount = memo
select * from ledger where sum(amount) > 0
select * from ledger where posted > 'yesterday-ish'
select sum(memo) from ledger
select entry from ledger union select narrative from bank
select entry from ledger union select entry from bank order by amount
select * from ledger l join bank b on l.ref = b.narrative
select * from ledger where row_number() over () = 1
select value_date + 1.5 from ledger
select round(score, 2) from bank

-- The nearest row for a few outer rows, which is found gap by gap.
SELECT b.id, l.entry, l.line, l.book FROM bank b LEFT JOIN LATERAL (SELECT * FROM ledger l WHERE l.ccy = b.ccy::char(3) AND l.value_date <= b.booked::date ORDER BY l.value_date DESC, l.book, l.entry, l.line LIMIT 1) l ON true WHERE b.id % 2 = 0
SELECT b.id, (SELECT max(l.entry) FROM ledger l WHERE l.account = b.account AND l.entry < b.entry) FROM bank b WHERE b.id % 3 = 1
SELECT b.id, (SELECT min(l.entry) FROM ledger l WHERE l.account IS NOT DISTINCT FROM b.account AND l.entry > b.entry AND l.line = 2) FROM bank b WHERE b.id % 3 = 1
SELECT a.id, (SELECT min(b.ts) FROM t b WHERE b.ts >= a.ts) FROM t a WHERE a.k IN (1, 2, 3, 4)
SELECT a.id, (SELECT max(b.edge) FROM t b WHERE b.k = a.k AND b.edge < a.edge) FROM t a WHERE a.id % 2 = 0
SELECT a.id, (SELECT min(b.edge) FROM t b WHERE b.edge > a.edge), (SELECT max(b.edge) FROM t b WHERE b.edge <= a.edge) FROM t a WHERE a.id % 2 = 0
SELECT a.id, (SELECT b.id FROM t b WHERE b.k = a.k AND b.b = a.b AND b.amount <= a.price ORDER BY b.amount DESC, b.id LIMIT 1) FROM t a WHERE a.id % 2 = 1
SELECT u.venue, u.id, (SELECT t.id FROM t WHERE t.k = u.k AND t.i2 > u.id ORDER BY t.i2, t.id DESC LIMIT 1) FROM u WHERE u.venue = 'a'
SELECT v, (SELECT max(d) FROM t WHERE d < v) FROM (VALUES (DATE '2024-02-01'), ('2024-03-01'), ('2024-03-01'), (NULL), ('1800-01-01')) s(v)
SELECT count(*), sum(t.k) FROM t JOIN bank b ON t.id > b.id * 2 - 7 AND t.id < b.id * 2
SELECT count(*), sum(t.k) FROM t JOIN bank b ON t.id BETWEEN b.id - b.entry AND b.id

-- Different integers and days, which are counted as bits.
SELECT count(DISTINCT edge), count(DISTINCT i2), count(DISTINCT i8), count(DISTINCT d) FROM t
SELECT b, count(DISTINCT i2), count(*), avg(k) FROM t GROUP BY b
SELECT k, count(DISTINCT d) FILTER (WHERE i2 > 150), count(DISTINCT 100 / i2) FILTER (WHERE i2 <> 0) FROM t GROUP BY k
SELECT k, count(DISTINCT i2), sum(DISTINCT i2), max(s) FROM t GROUP BY k
SELECT count(DISTINCT id), count(DISTINCT NULL::int) FROM nothing
SELECT k, count(DISTINCT CASE WHEN k > 9 THEN id END), count(DISTINCT 5) FROM t GROUP BY ROLLUP (k)

-- Columns that a grouped key decides.
SELECT t.id, t.s, t.c, t.uid, t.wide, b.ccy, count(*) FROM bank b FULL JOIN t ON t.k = b.entry GROUP BY t.id, t.s, t.c, t.uid, t.wide, b.ccy
SELECT u.venue, u.id, u.s, sum(t.i2) FROM u JOIN t ON t.k = u.k GROUP BY ROLLUP (u.s, u.venue, u.id)
SELECT u.id, u.s, count(*) FROM u JOIN t ON t.k = u.k GROUP BY u.id, u.s
SELECT count(*) FROM (SELECT DISTINCT a.account, a.name FROM accounts a JOIN bank b USING (account)) x
