-- One query a line. A closing semicolon says that the order of its rows is decided.

-- Literals, precedence and names of columns
select 1, 2147483648, 9223372036854775808, -2147483648, 1.50, 1e3, 1.5e-3, .5, 'a', null, true
select 1 + 2::int * 3, -2 ^ 2, 2 ^ 3 ^ 2, 7 % 4 * 2, 'a' || 1 + 2, 1<-1, 2*-1, - - 3, 6 & 3 | 8, 1 << 2 + 1
select not 1 = 1 is true, 1 = 1 is null, 1 isnull, 1 notnull, true or false and false, 1 between 0 and 2 = true
select E'a\nb\x41\101\u00e9\'''', $$it's$$, $x$a$$b$x$, 'a''b', /* a /* nested */ comment */ 1
select 1::int, '1'::numeric(5,2), cast(1.5 as double precision), 'ab'::char, 'abc'::character varying(2), char 'abc', 1::float(10)
select date '2024-1-5', timestamp with time zone '2024-01-01 10:00:00+02', timestamp '2024-01-01', interval '1 day 2 hours', interval '3' month
select id::text, case when b then 1 end, case when b then 1 else k end, (select 1), (select max(k) from w), exists (select 1), coalesce(k, 0), trim(s), id "A b", k value from t
select value, date, w.date, "date" as year, s user_name, public.w.k from public.w
select
select from w
table w
values (1, 'a'), (2.5, null), (null, 'c') order by 1 desc;
select * from (values (1, 'a'), (2, 'b')) v (n) where n > 1
select s collate "C" from w order by s collate "C";
select uid, bin, edge, length(bin), uid::text from t where uid > '80000000-0000-0000-0000-000000000000' order by uid, id;
select bin, count(*), count(distinct uid) from t group by bin order by bin;
select sum(edge), avg(edge), min(edge), sum(i2), sum(k), avg(k), sum(f4), sum(f8), avg(f8), sum(wide), avg(wide) from t
select * from t
select t.*, 1 from t where id in (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20)
select * from u where venue = 'a' and id between 3 and 40
select id from t where k = any('{1,2,NULL}') or s = any(array['a', 'é']) or v like any(array['b%', '%c']) or i2 = any('{}'::int[])
select s like 'a!_c' escape '!', s not ilike 'A%', overlay(s placing 'X' from 2 for 1), substring(s for 2) from t

-- ORDER BY, LIMIT and DISTINCT
select k as id, id as k from t order by id, k;
select id from t order by -k nulls first, 1 desc limit 10 offset 5;
select id from t order by id offset 5 rows fetch first 3 rows only;
select id from t order by id limit 1 + 1;
select id from w order by id limit all offset null;
select id from w order by id limit 2.5;
select id from w limit 0
(select id from w order by id desc limit 4) order by 1
select * from (select id from t order by id desc limit 9) x order by id limit 3;
select distinct k + 1 from t order by k + 1;
select distinct on (k) k, id from t order by k desc, id desc;
select distinct on (b, k % 2) id from t order by k % 2, b, id;

-- Grouping
select k + 1, count(*) from t group by k + 1 having sum(amount) > 0 order by count(*) desc, 1;
select k % 3 as r, max(s) from t group by r
select id, s, amount, count(*) from t group by id
select u.s, count(w.id) from u left join w using (k) group by u.venue, u.id
select count(*), sum(value), max(s), avg(k), bool_or(k > 0), string_agg(s, ',') from nothing
select count(distinct (s, v)), count(distinct (c, b, k % 2)), count((k, s)), count(distinct row(case when b then 1.0 else 1.00 end, f8 * 0)) from t
select w.id, count(u.*), count(distinct u.*), count(*) from w left join u on u.k = w.k + 36 group by w.id
select 1 from nothing having count(*) = 0
select 'x', count(*) from w group by 1
select k from t where false group by k
select b, k % 2, grouping(b, k % 2), sum(amount) from t group by grouping sets ((b), (k % 2), (b, k % 2), ())
select k, count(*) from nothing group by rollup (k)
select b, coalesce(c, 'all'), count(*) from t group by b, rollup (c) having grouping(c) = 1 or count(*) > 20
select k, string_agg(s, ',' order by id desc), string_agg(distinct s, '|' order by s) from t group by k
select percentile_cont(0.5) within group (order by f8), percentile_disc(0.9) within group (order by amount desc), mode() within group (order by k) from t
select stddev(price), var_pop(k), stddev_pop(i2), variance(amount) from t
select k, sum(sum(amount)) over (order by k), rank() over w from t group by k window w as (order by count(*) desc)
select id, sum(k) over (a order by id rows 2 preceding), count(*) filter (where b) over a from t window a as (partition by c)
select id, count(*) over (order by ts range between interval '2 days' preceding and current row) from t

-- Joins
select * from u join w using (k)
select * from u full join w using (k, s)
select k, u.k, w.k from u right join w using (k)
select * from w natural left join (select id, k from t) x
select * from w a, w b, w c where a.k = c.k and b.id = c.id + 1
select count(*) from t, u, w
select * from w a left join w b on a.k = b.k and a.id < b.id where b.id is null
select * from w a left join (select k, 1 as one, coalesce(s, 'x') as s from u) b on a.id = b.k + 10
select * from w a left join w b join u on b.k = u.k on a.id = b.id + 1
select j.* from (w a cross join (select 1 as one) b) j
select coalesce(t.id, u.id), t.amount - u.amount from t full join u on t.id = u.id where t.amount is distinct from u.amount
select t.id from t, u where (t.k = u.k and t.b) or (t.k = u.k and u.id < 9)
select * from w a join u on a.k = u.k where a.k = 3
select w.id, x.* from w left join lateral (select id, amount from t where t.k = w.k order by amount desc, id limit 2) x on true
select w.id, x.* from w, lateral (select w.k * 2 as twice) x, lateral (values (w.id), (twice)) y

-- Subqueries
select id, (select count(*) from t where t.k = w.k), (select sum(amount) + w.id from t where t.k = w.k + 99) from w
select id from w where (select count(*) from nothing n where n.k = w.k) = 0
select id, (select count(*) from t where t.k = w.k having count(*) > 17) from w
select id, (select s from t where t.id = w.id) from w
select id, case when false then (select id from t where t.k = w.k) end from w
select id, (select x.id from (values (-1, 1), (-1, 2), (3, 3)) x (k, id) where x.k = w.k) from w
select (select id from t)
select id from w where k not in (select k from u)
select id from w where k not in (select k from nothing)
select id, k in (select k from u where k > 3 or k is null), k > all (select k from nothing) from w
select id from u where (venue, id) not in (select venue, id + 1 from u)
select id from u where (k, s) not in (select k, s from w)
select k, (select max(id) from u where u.k = t.k), count(*) in (select id from u) from t group by k
select sum((select count(*) from u where u.k = w.k)) from w
select (select max(id) from u where u.k = w.k) as m, count(*) from w group by m
select id from w where exists (select from u where u.k = w.k and exists (select from t where t.id = u.id and t.k > w.id))
select id, (select count(*) from (select k from u where u.id < w.id union select k from t where t.id < w.id) x) from w
select id, (select sum(u.id * w.id) from u left join nothing n on n.k = w.k) from w
select id from t where amount > (select avg(amount) from t x where x.k = t.k)
select ((select 1) union (select 1)), 2 in ((select 2)), ((select 1) + 1)

-- WITH and set operations
with a (x) as (select k from w), b as materialized (select x + 1 as x from a) select * from a join b using (x)
with w as (select * from w where k > 2) select * from w
with some_rows as (select id from t limit 50) select count(*) from some_rows a join some_rows b using (id)
with r as (select id, random() as x from w) select bool_and(a.x = b.x) from r a join r b using (id)
select k from t union select k from u order by 1;
select null union all select 1 union all select 2.5
select k from t except all select k from u intersect all select k from w
select s from w union select c from t except select 'a'

-- Functions that return rows
select * from generate_series(1, 10, 3)
select g, n from generate_series(5::bigint, 1, -2) with ordinality x (g, n)
select d::date, count(t.id) from generate_series(date '2024-02-01', date '2024-03-01', interval '7 days') d left join t on t.d = d.d group by 1
select generate_series(1, 3), id from w
select * from unnest(array[1, 2.5, null]) x
select * from upper('a')

-- Mistakes
select nosuch from t
select * from nosuch
select x.id from t
select id from t, u
select * from t, t
select nosuch(1)
select 1 + 'a'
select 1 + true
select s + 1 from t
select 1::nosuch
select s from t group by k
select k, count(*) from t
select (select s) from t group by k
select id from t where count(*) > 1
select sum(count(*)) from t
select id from t where rank() over () = 1
select rank() from t
select count(*) from t group by 1
select id from t where k
select id from t order by 2
select id from t order by 'a'
select distinct k from t order by id
select distinct on (k) id from t order by id
select 1 union select 1, 2
select 1 union select true
select (select 1, 2)
select 1 in (select 1, 2)
select id from t limit -1
select 1 / 0
select 2147483647 + 1
select edge + 1 from t
select amount::numeric(5,2) from t
select 1 = 1 = true
select 1 +
select 'open
select 1x
select * from w x (a, b, c, d, e, f)
select * from u join w using (venue)
-- An array's elements may be NULL.
select 1 where 99 not in (select unnest(array_agg(k)) from t)
select id from w where id not in (select x from unnest((select array_agg(k + 100) from t)) x)
select id from w where id <> all (select x from (select array[100, k + 100] a from t) z, unnest(a) x)
select count(*) from (select array[100, k + 100] a from t) z, unnest(a) x where x not in (select id from w)
-- A random value is drawn once for each row, however often an operator reads it.
select avg(case when random() < 0.5 then 1 end), regr_avgx(1, case when random() < 0.5 then 1 end) from t
select var_pop((random() * 1000)::int) between 50000 and 120000, abs(corr(random(), random())) < 0.5 from t
select count(distinct random() < 0.5) filter (where random() < 0.5), sum(random() / k) filter (where k <> 0) > 0 from t
select array_agg(distinct floor(random() * 3) order by floor(random() * 3) desc) from t
select array_agg(case when random() < 0.5 then true end)::text like '%""%' from t
select count(*) from (select array[case when random() < 0.5 then true end] a from t) x where a::text = '{""}'
select bool_and(a = b) from (select count(*) a, count(distinct id) b from t group by floor(random() * 9)) x
select min(a), max(a) from (select avg(case when random() < 0.5 then 1 end) over () a from t) x
select count(*) from (select row_number() over (partition by floor(random() * 3)) n from t) x where n = 1
select max(n) from (select dense_rank() over (order by floor(random() * 3)) n from t) x
select count(*) = (select count(*) from t) from t where floor(random() * 2) in (select generate_series(0, 1))
select bool_or(floor(random() * 2) not in (select generate_series(0, 1))) from t
select count(*) from (select row_number() over (order by random()) a, rank() over (order by id) b from t) x where a is null
select count(*) from w where exists (select 1 from t where t.k = w.k and random() < 2)
select id, (select avg(case when random() < 0.5 then 1 end) from t where t.k = w.k) from w
select id, (select count(*) from t where t.k > w.k and floor(random()) in (select 0)) from w
select k, avg(case when random() < 2 then 1 end) from w group by rollup (k)
select floor(random()), count(*) from t group by 1
select floor(random()) r, count(*) from t group by r order by r;
select count(*) from t group by k having avg(case when random() < 0.9 then 1 end) <> 1
select percentile_disc(0.5) within group (order by floor(random())), mode() within group (order by floor(random()) + 1) from t
select percentile_disc(floor(random())) within group (order by id) from t
select first_value(floor(random())) over (order by id), lag(floor(random()), 1, 5) over (order by id) from w
select sum(id) over (order by floor(random()) range between 1 preceding and current row) from w
select distinct on (floor(random())) 1 from t
select w.id, t.id from w left join t on t.id = w.id and floor(random()) in (select 0)
select array[c, null], array[b, null], array_agg(c order by c), array_agg(b) from t where id < 60 group by c, b
select array[''::bpchar], array['a '::char(3)]
select null like 'a\', s like null, s like '%a%' escape null, s not like '%a%', s not ilike '%B%', s like '%%', s like '%a%%', c like '%b %', v like '%é%' from t
select s ~~ '%a%', s !~~ '%a%', s ~~* '%A%', s !~~* '%A%', s !~ 'a', s !~* 'A', s not like '%#%%' escape '#' from t
select s like any (array['%a%', '%b%']), s not like all (array['%a%', '%b%']), s ~~ any (select v from t) from t
select b is unknown, b is not unknown, b is not true, b is not false, null is unknown from t
select k is unknown from t
select 5 < id, 5 >= id from t where 100 > id and 3 <= k
select min(s), max(s), min(v), max(uid::text), min(bin::text) from t group by id % 7
select id, max(s) over (order by id rows 30 preceding), min(s) over (order by id desc) from t
select * from (select k, count(*) n from t group by k) x where n > 20 and k::text like '1%' order by 2 desc, 1 limit 3;
select * from (select id, rank() over (partition by amount order by id) r, amount from t) x where amount::text like '%.00'

-- As-of subqueries
select u.venue, u.id, (select t.id from t where t.k = u.k and t.d <= u.d order by t.d desc, t.id limit 1) from u
select u.venue, u.id, n.* from u left join lateral (select t.id, t.i2 from t where t.k = u.k and t.b and u.id > t.i2 order by t.i2 desc, t.id desc limit 3) n on true
select a.id, n.id from t a, lateral (select b.id from t b where b.tz > a.tz order by b.tz, b.id limit 2) n
select a.id, (select b.id from t b where b.k is not distinct from a.k and b.s = a.s and b.amount >= a.amount and a.b order by b.amount nulls first, b.id limit 1) from t a
select a.id, (select max(b.ts) from t b where b.b = a.b and b.ts < a.ts), (select min(b.wide) from t b where b.wide >= a.wide) from t a
select a.id, (select max(b.edge) from t b where b.edge < a.edge), (select min(b.edge) from t b where b.edge >= a.edge) from t a where a.k < 5
select a.id, (select b.id from t b where b.id <= a.id and b.id >= a.id - 3 order by b.id desc limit 1), (select b.id from t b where b.id < a.id order by b.id limit 1) from t a where a.k < 9
select w.id, exists (select from t where t.k = w.k and t.id < w.id * 50 order by t.id desc limit 1), (select max(id) from nothing n where n.id <= w.id) from w

-- Limits and conditions that go before a subquery
select id, (select count(*) from u where u.k = t.k), exists (select from w where w.k > t.k) from t order by -id limit 5 offset 2;
select id, (select count(*) from u where u.k = t.k) n from t order by n desc, id limit 5;
select t.id, l.id from t left join lateral (select id from u where u.k = t.k order by id desc limit 1) l on l.id > 40 order by t.id limit 20;
select t.id, l.id from t, lateral (select id from u where u.k = t.k order by id desc limit 1) l order by t.id limit 20;
select count(*) from (select (select max(id) from u where u.k = t.k) from t limit 7) s
select * from (select id, k, (select sum(100 / (u.k - t.k)) from u where u.k > t.k) from t) s where k = 3

-- Joins on ranges and on OR
select count(*), sum(a.id - b.id) from t a join t b on b.i2 between a.i2 - 2 and a.i2
select count(*), count(a.id), count(b.id) from t a full join t b on a.b = b.b and b.ts > a.ts and b.ts < a.ts + interval '2 days'
select count(*), count(u.id) from t left join u on t.id > u.id * 20 and t.id <= u.id * 20 + u.k
select count(*), sum(a.id) from t a join t b on (b.k is null or b.k > a.k + 27) and (a.i2 is null or a.i2 >= b.i2)
select id from t a where not exists (select from t b where b.amount > a.amount and b.price < a.price)
select count(*) from t a join t b on a.edge < b.edge and a.wide >= b.wide
select count(*) from t a join t b on a.k < b.k - 28 and case when b.k <> 0 then 100 / b.k end < a.i2
select count(*), sum(t.id), sum(u.id) from t join u on t.k = u.k or t.i2 = u.id or (t.s = u.s and t.d = u.d)
select count(*), count(u.id) from t left join u on t.amount = u.amount or t.c = u.venue and t.b
select id from t a where exists (select from t b where b.b = a.b and (b.id = a.id + 1 or b.i2 = a.id))

-- Joins inside subqueries
select count(*) from (select a.id x, b.id + 1 y from t a, u b where a.b) s, w where w.id * 3 = s.x and w.k = s.y
with p as (select a.id x, b.k y from w a, w b) select * from p, p q, w where p.x = q.y and w.id = p.y and q.x = w.k
with p as (select a.id x, 1 y from w a, w b where a.k = b.k) select * from (p join w on w.id = p.x) left join p q on q.x = w.k

-- Joins onto a whole key
select u.* from (values ('a', 1), ('a', 1), ('ab', 2), ('é', 3), (null, 4), ('sell', 5), ('a', null)) p (venue, id) join u using (venue, id)
select t.id, u.k from t left join u on u.venue = t.s and u.id = t.k and u.amount > 0 where t.id < 400 and t.b
select * from u where (venue, id) in (select s, k from w union all select 'a', id from w)
select w.id from w where not exists (select from u where u.venue = w.s || null and u.id = w.k)

-- DISTINCT beside other aggregates
select k, count(distinct s), count(*), sum(amount), avg(i2), max(ts) from t group by k
select b, sum(distinct k), avg(distinct k), count(i8) filter (where k > 99), avg(price) filter (where k > 20), sum(i2), bool_or(b) from t group by b
select c, count(distinct d), avg(f4), avg(ts - timestamp '2024-01-01'), min(v), sum(case when b then amount else 0 end) from t group by c

-- The first rows and the extremes of a stored column, and pages by key.
SELECT d, id FROM t ORDER BY d DESC NULLS LAST, id LIMIT 7;
SELECT ts FROM t ORDER BY ts DESC LIMIT 100;
SELECT tz FROM t WHERE k > 20 ORDER BY tz NULLS FIRST LIMIT 40;
SELECT i8 FROM t WHERE s LIKE 'a%' ORDER BY i8 LIMIT 5 OFFSET 2;
SELECT edge FROM t ORDER BY edge DESC NULLS LAST LIMIT 3;
SELECT min(ts), max(ts), min(i8), max(edge), min(edge), max(d) FROM t
SELECT max(tz) FROM t WHERE k = 3
SELECT min(d), max(i8) FROM t WHERE k > 1000
SELECT max(date), min(id) FROM nothing
SELECT id, k FROM t WHERE id > 977 ORDER BY id LIMIT 20;
SELECT id, k FROM t WHERE id <= 977 ORDER BY id DESC LIMIT 20;
SELECT account, tier FROM accounts WHERE account > '2' ORDER BY account LIMIT 9;
SELECT venue, id FROM u WHERE (venue, id) > ('ab', 40) ORDER BY venue, id LIMIT 30;

-- Keys of a join that lie far apart, or at the ends of their type.
SELECT count(*), sum(b.k) FROM t a JOIN t b ON a.i8 = b.i8 WHERE a.id % 5 > 0 AND a.k IS NOT NULL
SELECT count(*), sum(b.id) FROM t a JOIN t b ON a.ts = b.ts WHERE a.id < 1700
SELECT count(*) FROM t WHERE edge IN (SELECT coalesce(edge, i8) FROM t WHERE id % 9 > 0 UNION ALL SELECT i8 FROM t WHERE id > 10)

-- Bounds with more decimals than the column has, and texts that begin alike.
SELECT count(*) FILTER (WHERE amount > 2.999), count(*) FILTER (WHERE amount >= -2.001), count(*) FILTER (WHERE amount < -0.001), count(*) FILTER (WHERE 3.0001 >= amount), count(*) FILTER (WHERE k < 7.5), count(*) FILTER (WHERE i2 >= -0.5), count(*) FILTER (WHERE i2 < 99999.5), count(*) FILTER (WHERE wide <= 1e-20), count(*) FILTER (WHERE edge > -9223372036854775808.5) FROM t
SELECT count(*) FROM t WHERE amount > (SELECT avg(amount) FROM t WHERE amount BETWEEN -3 AND 12) AND k <= (SELECT avg(k) FROM t)
SELECT count(*) FILTER (WHERE 'shared prefix ' || s < 'shared prefix ' || v), count(*) FILTER (WHERE s >= v), count(*) FILTER (WHERE bin < '\x0000'), count(*) FILTER (WHERE bin >= '\x00'), count(*) FILTER (WHERE uid > '80000000-0000-0000-0000-000000000000') FROM t
SELECT a.s || b.s FROM t a, w b ORDER BY 1 DESC NULLS LAST LIMIT 40;
SELECT a.uid FROM t a, w b ORDER BY 1 NULLS FIRST LIMIT 900;
SELECT 1 / (k - k) / nullif(0, 0), 1 / (k - k) > NULL, NULL + 7 % (id - id) FROM t

-- ANY compares with the type of the array's elements, where IN finds one type for all.
select r, r = any(array[0.3, 0.7]), r in (0.3, 0.7), r <> all(array[0.3, 0.25]), r >= any(array[0.7, 1::real]) from (values (0.3::real), (0.25), (0.7)) v (r)
select c = any(array['x '::text, 'z']), c = any(array['x '::varchar, 'z']), c in ('x '::text, 'z') from (values ('x'::char(3))) v (c)
select n from generate_series(1, 4) n where n = any(string_to_array('1,03', ',')::int[]) or n = any(array(select '04'::text)::int[])
select n, n = any(array(select nullif(g, 2) from generate_series(1, n) g where g <> 3)), n > all(array(select g from generate_series(2, n) g)), null::int = any(array(select 1 where n > 2)) from generate_series(1, 4) n
select k, x, x = any(a), x <> all(a), x::float8 = any(a), x = any(a::int[]) from (values (1), (2), (null)) v (x), (values (1, array[1.0, 2.4]), (2, array[1.0, null]), (3, array(select 1.0 where false)), (4, null)) w (k, a)
select date '2030-05-02' = any(array(select timestamp '2030-05-02 08:00')::date[])

-- Outer values that are equal and yet not the same
select span::text, (select count(*) from generate_series(0, 40) n where date '2031-01-01' + n < date '2031-01-01' + span) from (values (interval '1 month'), ('30 days'), ('720 hours'), (null)) v (span)
select span::text, n from (values (interval '1 month'), ('30 days')) v (span), lateral (select n from generate_series(0, 40) n where n <= extract(day from span) order by n desc limit 1) l
select x::text, (select max((x * n)::text) from generate_series(1, 3) n) from (values (2.0), (2.000), (2)) v (x)
select f::text, (select min(atan2(f, -n)) from generate_series(1, 3) n) from (values (0::float8), ('-0')) v (f)
select concat(c), (select max(octet_length(c) + n) from generate_series(1, 3) n) from (values ('a'::char(2)), ('a'::char(5))) v (c)
select c = any(array['x ', 'z']), c = any('{"x ",z}') from (values ('x'::char(3))) v (c)

-- A correlated subquery draws its random values for each outer row.
select count(distinct u) from generate_series(1, 50) n, lateral (select n % 2 as odd) k, lateral (select gen_random_uuid() as u, odd) s
select count(distinct (select gen_random_uuid()::text || odd)) from (select n % 2 as odd from generate_series(1, 50) n) k
select count(distinct u) from (select n % 2 as odd from generate_series(1, 50) n) k, lateral (select gen_random_uuid() as u from generate_series(0, 1) m where m = odd) s
select count(distinct m) > 2 from (select n % 2 as odd from generate_series(1, 200) n) k, lateral (select m from generate_series(1, 99) m where m % 2 = odd order by random() limit 1) s

-- An infinite offset from an infinite value reaches every number.
select f::text, count(*) over (order by f range 'Infinity'::float8 preceding), count(*) over (order by f desc range between current row and 'Infinity'::float8 following), count(*) over (order by f range between 'Infinity'::float8 following and unbounded following), count(*) over (order by f desc range between unbounded preceding and 'Infinity'::float8 preceding) from (values (1::float8), ('Infinity'), ('-Infinity'), ('NaN'), (null)) v (f)

-- A subquery inside a correlated one, whose rows could differ if they were computed twice.
with t as (select n as id, n % 4 as g, n % 5 / 2::float8 as f from generate_series(1, 24) n) select id, (select count(*) from (select distinct f from t i where i.g = o.g) z, lateral (select count(*) from t j where j.f < z.f) y) from t o
with t as (select n as id, n % 4 as g, n % 5 / 2::float8 as f from generate_series(1, 24) n) select id, (select sum(c) from (select distinct f from t i where i.g = o.g and i.id < o.id) z, lateral (select count(*) as c from t j where j.f < z.f and j.id > o.id) y) from t o
with t as (select n as id, n % 4 as g from generate_series(1, 24) n) select id, (select count(*) from t i where i.g = o.g and (select random() where i.id > 0) < 2) from t o
with t as (select n as id, n % 4 as g from generate_series(1, 24) n) select count(distinct (select max((select gen_random_uuid()::text where i.id > 0)) from t i where i.g = o.g)) from t o
with t as (select n as id, n % 4 as g from generate_series(1, 24) n) select id, (select sum((select sum(c) from (select id from t i where i.g = o.g and i.id > m.id order by id limit 2) z, lateral (select count(*) as c from t j where j.id < z.id + m.g - o.g) y) + m.id) from (select * from t m where m.id < o.id order by id desc limit 3) m) from t o

-- Each piece of a regular expression takes the longest text that it can, or if lazy the shortest.
select regexp_replace('abc', '(a|ab)(bc|c)', '\1-\2'), substring('abcd' from '(a|ab)(?:c|bcd)d?'), regexp_match('ABC', '(?i)(a|ab)(bc|c)')::text, regexp_match('😀😀x', '(😀|😀😀)(😀x|x)')::text
select r, regexp_match(t, r)::text, regexp_replace(t, r, '<\&|\1|\2>', 'g') from (values ('bbbba', '(b+)+?b'), ('abbabb', 'a(b{1,1}?)*'), ('aa', '.(?:a??|cb*^)'), ('abab', '((a)|(b))*'), ('aaa', '(a*)+'), ('xaay', '(a*)*y'), ('weeknights', '(wee|week)(knights|nights)'), ('ab', '(?=(a))(ab|a)'), ('aaaab', '(a+)\1{2,}'), ('abcabc', '(a|ab|abc)c?\1'), ('a]|b', '([]|a]|a])([|]b|.*)')) v (t, r)

